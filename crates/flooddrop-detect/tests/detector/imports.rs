//! The crate's top-level modules depend on each other in one direction.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

/// The stages, in the order in which a header passes through them.
const STAGES: [&str; 4] = ["vectors", "score", "mining", "verdict"];

/// The modules that each top-level module imports.
type ImportGraph = BTreeMap<String, BTreeSet<String>>;

/// Returns the names after `crate::` in the files at `path`, without comments and unit tests.
fn list_imports(path: &Path) -> BTreeSet<String> {
    if path.is_dir() {
        let entries = fs::read_dir(path)
            .unwrap()
            .map(|entry| entry.unwrap().path());
        return (entries.filter(|path| !path.ends_with("tests.rs")))
            .flat_map(|path| list_imports(&path))
            .collect();
    }
    let source = fs::read_to_string(path).unwrap();
    (source.lines())
        .take_while(|line| *line != "mod tests {")
        .filter(|line| !line.trim_start().starts_with("//"))
        .flat_map(|line| line.split("crate::").skip(1))
        .filter_map(|path| {
            path.split(|c: char| !c.is_alphanumeric() && c != '_')
                .next()
        })
        .map(str::to_owned)
        .collect()
}

fn read_import_graph() -> ImportGraph {
    let mut graph = ImportGraph::new();
    for entry in fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/src")).unwrap() {
        let path = entry.unwrap().path();
        let module = path.file_stem().unwrap().to_str().unwrap();
        let imports = (list_imports(&path).into_iter()).filter(|name| name != module);
        graph.entry(module.to_owned()).or_default().extend(imports);
    }
    graph
}

/// Returns the modules that `module` imports, directly or through others.
fn list_dependencies<'a>(graph: &'a ImportGraph, module: &'a str) -> BTreeSet<&'a str> {
    let (mut dependencies, mut pending) = (BTreeSet::new(), vec![module]);
    while let Some(importer) = pending.pop() {
        for name in &graph[importer] {
            assert!(
                graph.contains_key(name),
                "`{importer}` imports `crate::{name}`; import it from the module that defines it"
            );
            if dependencies.insert(name.as_str()) {
                pending.push(name);
            }
        }
    }
    dependencies
}

#[test]
fn modules_form_no_import_cycle() {
    let graph = read_import_graph();
    let cyclic: Vec<_> = (graph.keys())
        .filter(|module| list_dependencies(&graph, module).contains(module.as_str()))
        .collect();
    assert!(cyclic.is_empty(), "import cycle among {cyclic:?}");
}

#[test]
fn stage_imports_no_later_stage() {
    let graph = read_import_graph();
    assert!(list_dependencies(&graph, "mining").is_superset(&["vectors", "score"].into()));
    for (index, stage) in STAGES.iter().enumerate() {
        let dependencies = list_dependencies(&graph, stage);
        for later in &STAGES[index + 1..] {
            assert!(!dependencies.contains(later), "`{stage}` imports `{later}`");
        }
    }
}
