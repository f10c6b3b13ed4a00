mod behaviour;
mod cases;
mod forge;
mod gateway;
mod vectors;
