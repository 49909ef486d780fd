"""Every batch carries its links several times, under different names, so the graph consists of disjoint, equal copies.

The record and the model hold only copy 0, which is why a small model can check every answer about a large graph.
Copy 7 of `host:10.0.0.1` is `host:c7/10.0.0.1`. No predicate of the workload tells the copies apart.
"""

import json
import re

NAME = re.compile(r"(host|domain|account):(?:c(\d+)/)?")
QUOTED_NAME = re.compile('"' + NAME.pattern)


def in_copy(name, copy):
    return name.replace(":", f":c{copy}/", 1) if copy else name


def split(name):
    """Returns a name's copy, and the name that it has in copy 0."""
    match = NAME.match(name)
    return (int(match[2]), f"{match[1]}:{name[match.end():]}") if match and match[2] else (0, name)


def original(name):
    return split(name)[1]


def multiplied(text, copies):
    """Returns lines of JSON once for each copy."""
    template = QUOTED_NAME.sub(lambda match: match[0] + "\0", text)
    return "\n".join(template.replace("\0", f"c{copy}/" if copy else "") for copy in range(copies))


def as_copy_zero(value, copy):
    """Renames one copy's entities in a JSON value. Those of any other copy get names that the model does not know."""
    def renamed(match):
        return f'"{match[1]}:' if int(match[2] or 0) == copy else f'"other-copy-{match[0][1:]}'

    return json.loads(QUOTED_NAME.sub(renamed, json.dumps(value)))
