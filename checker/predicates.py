"""Predicates as JSON trees, which can be written as CEL for the cluster and evaluated here."""

import json
from collections import namedtuple
from datetime import datetime, timedelta, timezone

Link = namedtuple("Link", "src dst time sensor kind tags")
EPOCH = datetime(1970, 1, 1, tzinfo=timezone.utc)
MILLISECOND = timedelta(milliseconds=1)


def rfc3339(millis):
    return (EPOCH + millis * MILLISECOND).isoformat(timespec="milliseconds").replace("+00:00", "Z")


def millis(text):
    return (datetime.fromisoformat(text.replace("Z", "+00:00")) - EPOCH) // MILLISECOND


def cel(tree):
    match tree:
        case ["false"]:
            return "false"
        case ["and", left, right]:
            return f"({cel(left)} && {cel(right)})"
        case ["or", left, right]:
            return f"({cel(left)} || {cel(right)})"
        case ["not", inner]:
            return f"!({cel(inner)})"
        case ["between", start, end]:
            return f'(time >= timestamp("{rfc3339(start)}") && time < timestamp("{rfc3339(end)}"))'
        case ["sensor" | "kind" as field, value]:
            return f"{field} == {json.dumps(value)}"
        case ["tagged", tag]:
            return f"{json.dumps(tag)} in tags"
        case ["either_ends", suffix]:
            return f"(src.endsWith({json.dumps(suffix)}) || dst.endsWith({json.dumps(suffix)}))"
        case ["src_ends", suffix]:
            return f"src.endsWith({json.dumps(suffix)})"
    raise ValueError(f"not a predicate: {tree}")


def evaluator(tree):
    """Returns a function that says whether the predicate is true of a link."""
    match tree:
        case None:
            return lambda link: True
        case ["false"]:
            return lambda link: False
        case ["and", left, right]:
            first, second = evaluator(left), evaluator(right)
            return lambda link: first(link) and second(link)
        case ["or", left, right]:
            first, second = evaluator(left), evaluator(right)
            return lambda link: first(link) or second(link)
        case ["not", inner]:
            test = evaluator(inner)
            return lambda link: not test(link)
        case ["between", start, end]:
            return lambda link: start <= link.time < end
        case ["sensor", value]:
            return lambda link: link.sensor == value
        case ["kind", value]:
            return lambda link: link.kind == value
        case ["tagged", tag]:
            return lambda link: tag in link.tags
        case ["either_ends", suffix]:
            return lambda link: link.src.endswith(suffix) or link.dst.endswith(suffix)
        case ["src_ends", suffix]:
            return lambda link: link.src.endswith(suffix)
    raise ValueError(f"not a predicate: {tree}")
