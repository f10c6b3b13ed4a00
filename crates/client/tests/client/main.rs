mod behaviour;
mod cases;
mod catching_up;
mod connections;
mod forge;
mod gateway;
mod tokens;
mod vectors;
