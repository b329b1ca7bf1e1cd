//! Derives `docs/openapi.json` from the route table and the schema, and fails if the file differs.
//! To rewrite the file, run `UPDATE_OPENAPI=1 cargo test -p folkring-frontend openapi`.

use std::collections::{BTreeMap, BTreeSet};

use folkring_api::FILE_DESCRIPTOR_SET;
use folkring_api::v1::clearing_house_server::SERVICE_NAME;
use prost_reflect::{
    DescriptorPool, FieldDescriptor, FileDescriptor, Kind, MessageDescriptor, MethodDescriptor,
};
use serde_json::{Value, json};

use crate::http::list_routes;

#[derive(Default)]
struct Generator {
    schemas: BTreeMap<String, Value>,
}

/// Sets `target.description` to the comment before the declaration at `path`, if it has one.
fn add_description(mut target: Value, file: &FileDescriptor, path: &[i32]) -> Value {
    let source = file.file_descriptor_proto().source_code_info.as_ref().unwrap();
    let comment = source.location.iter().find(|location| location.path == path).unwrap().leading_comments();
    if !comment.is_empty() {
        target["description"] = comment.split_whitespace().collect::<Vec<_>>().join(" ").into();
    }
    target
}

/// The fields that a request body must have, or that a response always has.
fn list_required_fields(message: &MessageDescriptor) -> Value {
    match message.name() {
        "PostOfferRequest" => json!(["request_id", "member_id", "give_good", "quantity", "wants"]),
        "EditOfferRequest" | "CancelOfferRequest" => json!(["request_id", "member_id"]),
        "FillOfferRequest" => json!(["request_id", "member_id", "quantity"]),
        "CancelAllOffersRequest" => json!(["request_id"]),
        "PutOfferRequest" => json!(["give_good", "quantity", "wants"]),
        "Proposal" => json!(["legs"]),
        "Leg" => json!(["offer_id", "version", "quantity"]),
        "AdminCommand" => json!(["command_json"]),
        "OfferChange" => json!(["offer_id", "version", "filled_quantity", "status"]),
        name if name.ends_with("Request") => json!([]),
        _ => (message.fields())
            .filter(|field| !field.supports_presence() || field.name() == "committed_at")
            .map(|field| field.name().to_owned())
            .collect(),
    }
}

impl Generator {
    fn reference_message(&mut self, message: &MessageDescriptor) -> Value {
        let properties: BTreeMap<_, _> =
            message.fields().map(|field| (field.name().to_owned(), self.describe_field(&field))).collect();
        let mut schema =
            json!({ "type": "object", "properties": properties, "required": list_required_fields(message) });
        if message.get_field_by_name("dry_run").is_some() {
            let id_field = message.fields().next().expect("the id is the first field");
            schema["if"] = json!({ "properties": { "dry_run": { "const": true } }, "required": ["dry_run"] });
            schema["else"] = json!({ "required": [id_field.name()] });
        }
        self.schemas.insert(
            message.name().to_owned(),
            add_description(schema, &message.parent_file(), message.path()),
        );
        json!({ "$ref": format!("#/components/schemas/{}", message.name()) })
    }

    fn describe_field(&mut self, field: &FieldDescriptor) -> Value {
        let schema = self.describe_kind(field.kind());
        let schema = if field.is_list() { json!({ "type": "array", "items": schema }) } else { schema };
        add_description(schema, &field.parent_file(), field.path())
    }

    fn describe_kind(&mut self, kind: Kind) -> Value {
        match kind {
            Kind::Bool => json!({ "type": "boolean" }),
            Kind::Double => json!({ "type": "number" }),
            Kind::String => json!({ "type": "string" }),
            Kind::Uint32 => json!({ "type": "integer", "format": "uint32" }),
            Kind::Uint64 => json!({ "type": "string", "format": "uint64" }),
            Kind::Enum(descriptor) => {
                json!({ "type": "string", "enum": descriptor.values().map(|value| value.name().to_owned()).collect::<Value>() })
            }
            Kind::Message(message) if message.name() == "Timestamp" => {
                json!({ "type": "string", "format": "date-time" })
            }
            Kind::Message(message) if message.is_map_entry() => {
                let value_schema = self.describe_kind(message.map_entry_value_field().kind());
                json!({ "type": "object", "additionalProperties": value_schema })
            }
            Kind::Message(message) => self.reference_message(&message),
            _ => panic!("field type {kind:?} has no OpenAPI mapping"),
        }
    }

    fn describe_operation(&mut self, http_method: &str, path: &str, method: &MethodDescriptor) -> Value {
        let find_message = |name| method.parent_pool().get_message_by_name(name).unwrap();
        let (content_type, output) = if method.is_server_streaming() {
            ("text/event-stream", find_message("folkring.v1.ChangeEvent"))
        } else {
            ("application/json", method.output())
        };
        let error_schema = self.reference_message(&find_message("folkring.v1.WriteResult"));
        let mut operation = json!({
            "operationId": method.name(),
            "parameters": self.list_parameters(http_method, path, &method.input()),
            "responses": {
                "200": { "description": "Success", "content": { content_type: { "schema": self.reference_message(&output) } } },
                "default": { "description": "Error", "content": { "application/json": { "schema": error_schema } } },
            },
        });
        if http_method != "get" {
            let content =
                json!({ "application/json": { "schema": self.reference_message(&method.input()) } });
            operation["requestBody"] = json!({ "required": true, "content": content });
        }
        add_description(operation, &method.parent_file(), method.path())
    }

    fn list_parameters(&mut self, http_method: &str, path: &str, request: &MessageDescriptor) -> Vec<Value> {
        // Server-sent events always include the references that the caller may see, and have one encoding.
        let fields = request
            .fields()
            .filter(|field| !["include_client_references", "encoding"].contains(&field.name()));
        let parameters = fields.filter_map(|field| {
            let is_in_path = path.contains(&format!("{{{}}}", field.name()));
            (is_in_path || http_method == "get").then(|| {
                json!({
                    "name": field.name(),
                    "in": if is_in_path { "path" } else { "query" },
                    "required": is_in_path,
                    "explode": false,
                    "schema": self.describe_field(&field),
                })
            })
        });
        parameters.collect()
    }
}

fn generate_document() -> Value {
    let service =
        DescriptorPool::decode(FILE_DESCRIPTOR_SET).unwrap().get_service_by_name(SERVICE_NAME).unwrap();
    let (mut generator, mut paths) = (Generator::default(), json!({}));
    let mut method_names = BTreeSet::new();
    for (http_method, routes) in list_routes() {
        for (path, method_name, _) in routes {
            let path = path.replace('*', "");
            let method = service.methods().find(|method| method.name() == method_name).unwrap();
            paths[&path][http_method] = generator.describe_operation(http_method, &path, &method);
            if !method_names.insert(method_name) {
                paths[&path][http_method]["operationId"] = format!("{method_name}WithBody").into();
            }
        }
    }
    json!({
        "openapi": "3.1.0",
        "info": { "title": "Folkring clearing house", "version": "1" },
        "security": [{ "token": [] }],
        "paths": paths,
        "components": {
            "schemas": generator.schemas,
            "securitySchemes": { "token": { "type": "http", "scheme": "bearer" } },
        },
    })
}

#[test]
fn openapi_file_matches_routes_and_schema() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/openapi.json");
    let expected = generate_document();
    if std::env::var_os("UPDATE_OPENAPI").is_some() {
        std::fs::write(path, format!("{expected:#}\n")).unwrap();
    }
    let actual: Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
    assert!(actual == expected, "{path} is outdated; run this test with UPDATE_OPENAPI=1");
}
