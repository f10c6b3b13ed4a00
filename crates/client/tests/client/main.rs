mod behaviour;
mod cases;
mod catching_up;
mod forge;
mod gateway;
mod tokens;
mod vectors;
