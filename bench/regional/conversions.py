"""The SQL expressions that convert a field from one layout to another."""

from layouts import Layout
from selects import quote_literal
from vocabulary import PERSON_FIELDS

Parts = dict[str, str]
NAME_TEMPLATES = {"inverted": ("'{}, {}'", ("family", "given")), "direct": ("'{} {}'", ("given", "family"))}


def convert_date(source_style: str, target_style: str, parts: Parts, is_stored_only: bool) -> Parts:
    if source_style == target_style:
        return parts
    if source_style == "pair":
        period = f"PERIOD({parts['start']}, {parts['end']})"
    else:
        period = parts["value"] if source_style == "period" else f"CAST({parts['value']} AS PERIOD)"
    if target_style == "pair":
        return {"start": f"PERIOD_START({period})", "end": f"PERIOD_END({period})"}
    if target_style == "year":
        # YEAR is one-way, so relayed rows keep only the dates that are a whole year.
        return {"value": f"YEAR({period})" if is_stored_only else f"CAST({period} AS INTEGER)"}
    return {"value": period if target_style == "period" else f"CAST({period} AS {target_style.upper()})"}


def convert_person(source: Layout, target: Layout, source_parts: Parts) -> Parts:
    parts = dict(source_parts)
    if source.name_style != target.name_style:
        if source.name_style in NAME_TEMPLATES:
            template, order = NAME_TEMPLATES[source.name_style]
            parts |= {part: f"PARSE_TEXT({template}, {parts['name']}, {n})" for n, part in enumerate(order, 1)}
        if target.name_style in NAME_TEMPLATES:
            template, order = NAME_TEMPLATES[target.name_style]
            parts["name"] = f"FORMAT_TEXT({template}, {parts[order[0]]}, {parts[order[1]]})"
    if "authority" in parts and source.authority_prefix != target.authority_prefix:
        if source.authority_prefix:
            parts["authority"] = f"PARSE_TEXT('{source.authority_prefix}{{}}', {parts['authority']}, 1)"
        if target.authority_prefix:
            parts["authority"] = f"'{target.authority_prefix}' || {parts['authority']}"
    return parts


def convert_field(field: str, source: Layout, target: Layout, parts: Parts, is_stored_only: bool) -> Parts:
    """Returns an expression for each column of field in target that the source's parts can fill."""
    if field == "date":
        parts = convert_date(source.date_style, target.date_style, parts, is_stored_only)
    elif field in PERSON_FIELDS:
        parts = convert_person(source, target, parts)
    elif field in source.codes and source.codes[field] != target.codes[field]:
        branches = [
            f"WHEN {quote_literal(code)} THEN {quote_literal(target.codes[field][value])}"
            for value, code in source.codes[field].items()
            if value in target.codes[field]
        ]
        parts = {"value": f"CASE {parts['value']} {' '.join(branches)} END"}
    return {column: parts[part] for part, column in target.fields[field].columns.items() if part in parts}
