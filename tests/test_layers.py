"""The top-level modules of a crate import each other in one direction. See docs/architecture.md."""

import re
from graphlib import CycleError, TopologicalSorter
from pathlib import Path

import pytest
from cluster import REPOSITORY_ROOT


def collect_imports(source_directory: Path) -> dict[str, set[str]]:
    """The modules that each top-level module names through `crate::`, outside of tests."""
    modules = {path.stem for path in source_directory.iterdir()} - {"lib"}
    imports = {module: set() for module in modules}
    for path in source_directory.rglob("*.rs"):
        parts = path.relative_to(source_directory).with_suffix("").parts
        if parts[0] == "lib" or any(part.startswith("test") for part in parts):
            continue
        code = re.split(r"#\[cfg\(test\)\]\nmod \w+ \{", path.read_text())[0]
        code = re.sub(r"//.*", "", code)
        for tree in re.findall(r"\bcrate::(\{[^;]*|\w+)", code):
            # Only the first segment of each path in `crate::{a::{b, c}, d::e}` is a module.
            while (shorter_tree := re.sub(r"::(\{[^{}]*\}|\w+)", "", tree)) != tree:
                tree = shorter_tree
            imports[parts[0]] |= set(re.findall(r"\w+", tree)) & modules - {parts[0]}
    return imports


@pytest.mark.parametrize("crate", ["pennon-catalog", "pennon-server"])
def test_modules_form_no_import_cycle(crate: str) -> None:
    imports = collect_imports(REPOSITORY_ROOT / "crates" / crate / "src")
    assert imports["node"]
    TopologicalSorter(imports).prepare()


def test_cycle_through_a_nested_import_is_found(tmp_path: Path) -> None:
    (tmp_path / "a.rs").write_text("use crate::{b::{c::{C, D}, E}, F};")
    (tmp_path / "b.rs").write_text("fn call() { crate::a::call() }")
    (tmp_path / "c.rs").write_text("#[cfg(test)]\nmod tests {\n    use crate::a;\n}")
    imports = collect_imports(tmp_path)
    assert imports == {"a": {"b"}, "b": {"a"}, "c": set()}
    with pytest.raises(CycleError):
        TopologicalSorter(imports).prepare()
