//! Converts the `OpenAPI` document from its YAML sources to the JSON that the agent serves.

use std::error::Error;
use std::path::Path;
use std::{env, fs};

use serde_json::Value;

fn read_yaml_file(path: &str) -> Result<Value, Box<dyn Error>> {
    println!("cargo::rerun-if-changed={path}");
    Ok(yaml_serde::from_str(&fs::read_to_string(path)?)
        .map_err(|error| format!("{path}: {error}"))?)
}

fn main() -> Result<(), Box<dyn Error>> {
    let mut document = read_yaml_file("openapi/paths.yaml")?;
    document["info"]["version"] = env::var("CARGO_PKG_VERSION")?.into();
    for path in ["openapi/schemas.yaml", "openapi/report-schemas.yaml"] {
        for (name, schema) in read_yaml_file(path)?.as_object().into_iter().flatten() {
            document["components"]["schemas"][name] = schema.clone();
        }
    }
    Ok(fs::write(
        Path::new(&env::var("OUT_DIR")?).join("openapi.json"),
        document.to_string(),
    )?)
}
