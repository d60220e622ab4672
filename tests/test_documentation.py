import ast
import re
from pathlib import Path

ROOT = Path(__file__).parents[1]
# The index of the error code among the positional arguments, by the end of the called name.
CODE_ARGUMENT_INDICES = {
    "Error": 0,
    "__init__": 0,
    "describe_action": 0,
    "_exit_with_error": 0,
    "_create_error_response": 1,
    "parse_document": 1,
    "read_toml_file": 1,
    "require_record": 1,
}


def iterate_error_codes(path):
    for call in ast.walk(ast.parse(path.read_text())):
        if isinstance(call, ast.Call):
            arguments = [keyword.value for keyword in call.keywords if keyword.arg == "code"]
            for suffix, index in CODE_ARGUMENT_INDICES.items():
                if ast.unparse(call.func).endswith(suffix):
                    arguments += call.args[index : index + 1]
            for argument in arguments:
                if isinstance(argument, ast.Constant) and re.fullmatch(r"[a-z_]+", str(argument.value)):
                    yield argument.value


def test_every_error_code_is_documented():
    codes = {code for path in ROOT.glob("src/**/*.py") for code in iterate_error_codes(path)}
    text = "".join(path.read_text() for path in ROOT.glob("docs/**/*.md"))
    assert {"wrong_shape", "invalid_spec", "outcome_unknown", "input_lost"} <= codes
    assert sorted(code for code in codes if f"`{code}`" not in text) == []
