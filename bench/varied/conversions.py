"""SQL expressions that convert values between the conventions of two layouts."""

from typing import Mapping


def quote_literal(value: str | int) -> str:
    return str(value) if isinstance(value, int) else "'" + value.replace("'", "''") + "'"


def convert_code(expression: str, source: Mapping[str, str | int], target: Mapping[str, str | int]) -> str:
    branches = " ".join(
        f"WHEN {quote_literal(value)} THEN {quote_literal(target[concept])}"
        for concept, value in source.items()
        if concept in target
    )
    return f"CASE {expression} {branches} END"


def convert_authority(expression: str, source_prefix: str, target_prefix: str) -> str:
    if source_prefix == target_prefix:
        return expression
    number = f"PARSE_TEXT('{source_prefix}{{}}', {expression}, 1)" if source_prefix else expression
    return f"'{target_prefix}' || {number}" if target_prefix else number


def convert_name(expressions: list[str], source: str, target: str, allows_one_way: bool) -> list[str]:
    if source == target:
        return expressions
    if source == "split":
        surname, forename = expressions
    elif source == "inverted":
        surname, forename = (f"PARSE_TEXT('{{}}, {{}}', {expressions[0]}, {part})" for part in (1, 2))
    else:
        surname, forename = (f"PARSE_TEXT('{{}} {{}}', {expressions[0]}, {part})" for part in (2, 1))
    if target == "split":
        return [surname, forename]
    if target == "inverted":
        return [f"FORMAT_TEXT('{{}}, {{}}', {surname}, {forename})"]
    return [f"{forename} || ' ' || {surname}" if allows_one_way else f"FORMAT_TEXT('{{}} {{}}', {forename}, {surname})"]


def reverse_date_parts(expression: str, source_template: str, target_template: str) -> str:
    parts = ", ".join(f"PARSE_TEXT('{source_template}', {expression}, {part})" for part in (3, 2, 1))
    return f"FORMAT_TEXT('{target_template}', {parts})"


def convert_date(expressions: list[str], source: str, target: str) -> list[str]:
    if source == target:
        return expressions
    value = expressions[0]
    if source == "dotted":
        text = reverse_date_parts(value, "{}.{}.{}", "{}-{}-{}")
        return [text] if target == "iso_text" else convert_date([f"CAST({text} AS DATE)"], "date", target)
    if source == "pair":
        return convert_date([f"PERIOD({value}, {expressions[1]})"], "period", target)
    if target == "dotted":
        if source == "period":
            value, source = f"CAST({value} AS DATE)", "date"
        return [reverse_date_parts(convert_date([value], source, "iso_text")[0], "{}-{}-{}", "{}.{}.{}")]
    if target == "iso_text":
        return [f"CAST({value} AS TEXT)"]
    if target == "date":
        return [f"CAST({value} AS DATE)"]
    if target == "pair" and source == "date":
        return [value, value]
    period = value if source == "period" else f"CAST({value} AS PERIOD)"
    return {
        "period": [period],
        "year": [f"YEAR({period})"],
        "pair": [f"PERIOD_START({period})", f"PERIOD_END({period})"],
    }[target]
