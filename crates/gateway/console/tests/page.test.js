// Uses the page as a person would, in Chromium, against a real network.
// The tests share that network, and later ones change it, so they run in this order.

import "./page/basics.js";
import "./page/doubts.js";
import "./page/inventory.js";
import "./page/network.js";
