//! The OpenAPI schema of a [`Request`].
//!
//! A derived one would be an `allOf` of a body, its tag and the options. Bodies forbid other fields, so nothing would
//! satisfy it. Here each operation is one object that has all three.

use utoipa::openapi::RefOr;
use utoipa::openapi::schema::{Object, OneOfBuilder, Schema};
use utoipa::{PartialSchema, ToSchema};

use crate::request::Options;
use crate::{Operation, Request};

type Components = Vec<(String, RefOr<Schema>)>;

/// Joins the objects that `schema` is made of. The first gives the description.
fn flatten(schema: &RefOr<Schema>, components: &Components) -> Option<Object> {
    match schema {
        RefOr::Ref(to) => {
            let named = components.iter().find(|(name, _)| to.ref_location.rsplit('/').next() == Some(name))?;
            flatten(&named.1, components)
        }
        RefOr::T(Schema::Object(object)) => Some(object.clone()),
        RefOr::T(Schema::AllOf(all)) => all.items.iter().filter_map(|item| flatten(item, components)).reduce(join),
        RefOr::T(_) => None,
    }
}

fn join(mut object: Object, other: Object) -> Object {
    object.properties.extend(other.properties);
    object.required.extend(other.required);
    object
}

impl PartialSchema for Request {
    fn schema() -> RefOr<Schema> {
        let mut components = Vec::new();
        Operation::schemas(&mut components);
        let RefOr::T(Schema::OneOf(operations)) = Operation::schema() else { unreachable!("an enum is a oneOf") };
        let with_options =
            |operation| Some(join(flatten(operation, &components)?, flatten(&Options::schema(), &components)?));
        let objects = operations.items.iter().map(|operation| with_options(operation).expect("bodies are objects"));
        let request = objects.fold(OneOfBuilder::new(), OneOfBuilder::item);
        request.description(Some("An operation, and how its sender wants to be answered.")).into()
    }
}

impl ToSchema for Request {
    fn schemas(components: &mut Components) {
        Operation::schemas(components);
        Options::schemas(components);
    }
}
