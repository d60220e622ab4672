"""Generates the OpenAPI document from the route table: ``python -m fedmerge.protocol.openapi``."""

import json
import re
from functools import cache
from typing import Any

from pydantic.json_schema import models_json_schema

from fedmerge.formats.schema import Schema
from fedmerge.protocol.messages import ErrorResponse
from fedmerge.protocol.request_ids import REQUEST_ID_HEADER
from fedmerge.protocol.routes import INTEGER_PARAMETERS, PARAMETER_PATTERNS, ROUTES, Route

_REFERENCE_TEMPLATE = "#/components/schemas/{model}"


@cache
def render_openapi_document() -> str:
    bodies = {body for route in ROUTES.values() for body in (route.request, route.response)}
    models: list[type[Schema]] = [
        ErrorResponse,
        *(body for body in bodies if body is not None and issubclass(body, Schema)),
    ]
    _, definitions = models_json_schema(
        [(model, "validation") for model in models], ref_template=_REFERENCE_TEMPLATE
    )
    paths: dict[str, dict[str, Any]] = {}
    for route in ROUTES.values():
        paths.setdefault(route.path, {})[route.method.lower()] = _describe_operation(route)
    document = {
        "openapi": "3.1.0",
        "info": {"title": "fedmerge", "version": "1"},
        "paths": paths,
        "components": {
            "schemas": definitions["$defs"],
            "securitySchemes": {
                f"{role}_token": {"type": "http", "scheme": "bearer"}
                for route in ROUTES.values()
                for role in route.roles
            },
        },
    }
    return json.dumps(document, indent=1) + "\n"


def _describe_operation(route: Route) -> dict[str, Any]:
    responses: dict[str, Any] = {"204": {"description": "Done."}}
    if route.response is not None:
        responses = {"200": {"description": "The result.", "content": _describe_content(route.response)}}
    if route.response is bytes:
        responses["206"] = {"description": "The requested range.", "content": _describe_content(bytes)}
    responses["default"] = {"description": "An error.", "content": _describe_content(ErrorResponse)}
    parameters: list[dict[str, Any]] = [
        {"name": name, "in": "path", "required": True, "schema": _describe_path_parameter(name)}
        for name in re.findall(r"{(\w+)}", route.path)
    ]
    query = route.query.model_json_schema()
    parameters += [
        {"name": name, "in": "query", "schema": schema} for name, schema in query["properties"].items()
    ]
    if route.subjects:
        parameters.append(
            {
                "name": REQUEST_ID_HEADER,
                "in": "header",
                "required": route.requires_request_id,
                "schema": {"type": "string"},
            }
        )
    operation = {
        "operationId": route.name,
        "summary": route.summary,
        "security": [{f"{role}_token": []} for role in route.roles],
        "parameters": parameters,
        "responses": responses,
    }
    if "description" in query:
        operation["description"] = query["description"]
    if route.request is not None:
        operation["requestBody"] = {"required": True, "content": _describe_content(route.request)}
    return operation


def _describe_path_parameter(name: str) -> dict[str, Any]:
    if name in INTEGER_PARAMETERS:
        return {"type": "integer", "minimum": 0}
    return {"type": "string", "pattern": f"^{PARAMETER_PATTERNS[name]}$"}


def _describe_content(body: type[Schema] | type[bytes] | type[str] | type[dict[str, Any]]) -> dict[str, Any]:
    if body is str:
        return {"text/plain": {}}
    if issubclass(body, Schema):
        return {"application/json": {"schema": {"$ref": _REFERENCE_TEMPLATE.format(model=body.__name__)}}}
    return (
        {"application/octet-stream": {}}
        if body is bytes
        else {"application/json": {"schema": {"type": "object"}}}
    )


if __name__ == "__main__":
    print(render_openapi_document(), end="")
