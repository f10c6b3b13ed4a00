//! Prints the OpenAPI document, from which `clients/generate` makes the clients' types.

fn main() {
    println!("{}", chimera_gateway::openapi_document());
}
