"""The linker merges the inline members of two types with one name, and reports no error."""

import itertools
import re
from collections import defaultdict
from pathlib import Path

ROOT = Path(__file__).parents[1]
# clang-format starts everything at namespace scope in the first column.
NAMESPACE_START = re.compile(r"namespace ([\w:]*) ?\{$")
TYPE_DEFINITION = re.compile(r"(?:(?:enum )?class|struct|union|enum) (\w+)(?: final)?(?: : |$| \{)")


def list_external_types(source):
    namespaces = []
    # clang-format leaves the end of a namespace of one line without a comment.
    for line in re.sub(r"(?m)^namespace .*\n.*;\n}$", "", source).splitlines():
        if match := NAMESPACE_START.match(line):
            namespaces.append(match[1])
        elif line.startswith("}  // namespace"):
            namespaces.pop()
        elif (match := TYPE_DEFINITION.match(line)) and "" not in namespaces:
            yield "::".join([*namespaces, match[1]])


def may_be_linked_together(left, right):
    def is_private_to_a_test_program(path):
        return path.parts[0] == "tests" and path.parts[1] != "support"

    return left.parent == right.parent or not (
        is_private_to_a_test_program(left) and is_private_to_a_test_program(right))


def test_parser_lists_only_definitions_with_external_linkage():
    source = "\n".join([
        "namespace a::b {", "class Declared;", "class Derived final : public Base {",
        "  struct Nested {", "namespace {", "struct Internal {", "}  // namespace",
        "enum class Kind { kFirst };", "struct Derived::State {", "}  // namespace a::b"])
    assert list(list_external_types(source)) == ["a::b::Derived", "a::b::Kind"]


def test_no_type_is_defined_twice():
    paths_by_type = defaultdict(list)
    for directory, suffix in itertools.product(["src", "include", "python", "tests"], ["h", "cpp"]):
        for path in (ROOT / directory).rglob(f"*.{suffix}"):
            for name in list_external_types(path.read_text()):
                paths_by_type[name].append(path.relative_to(ROOT))
    assert "quorumfs::Client" in paths_by_type
    assert [f"{name}: {left} and {right}" for name, paths in paths_by_type.items()
            for left, right in itertools.combinations(paths, 2)
            if may_be_linked_together(left, right)] == []
