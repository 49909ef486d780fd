"""Draws the journal's plot of rate against nodes from results/separate-machines.txt."""

import math
from pathlib import Path

HERE = Path(__file__).parent
COLOURS = {"R": "#1f5fa8", "H": "#c8571b"}
NODES = [4, 8, 16, 64]

lines = (HERE / "results/separate-machines.txt").read_text().splitlines()
runs = [dict(word.split("=") for word in line.split()) for line in lines if line[0] != "#"]
svg = [
    '<svg xmlns="http://www.w3.org/2000/svg" width="720" height="320" font-family="sans-serif" font-size="12">',
    '<rect width="720" height="320" fill="#fff"/>',
]


def y(rate):
    return round(270 - 42 * math.log2(rate / 250_000))


def text(x, y, words, style='text-anchor="middle"'):
    svg.append(f'<text x="{x}" y="{y}" {style}>{words}</text>')


for left, workload in ((60, "sprawl"), (420, "scan")):
    x = {nodes: round(left + 20 + 55 * math.log2(nodes / 4)) for nodes in NODES}
    text(left, 26, f"{workload.title()}, links a second", 'font-size="14" font-weight="bold"')
    for rate in (0.25, 0.5, 1, 2, 4, 8):
        svg.append(f'<path d="M{left} {y(rate * 1e6)}h260" stroke="#ddd"/>')
        text(left - 6, y(rate * 1e6) + 4, f"{rate} M", 'text-anchor="end"')
    svg.append(f'<path d="M{left} {y(900_000)}h260" stroke="#555" stroke-dasharray="4 3"/>')
    text(left + 260, y(900_000) + 14, "target burst", 'text-anchor="end" fill="#555"')
    for nodes in NODES:
        text(x[nodes], 288, nodes)
    text(left + 130, 308, "nodes, each on its own machine")
    for design, colour in COLOURS.items():
        points = sorted(
            (x[int(run["nodes"])], y(int(run["rate"])))
            for run in runs
            if (run["workload"], run["design"]) == (workload, design)
        )
        path = " ".join(f"{a},{b}" for a, b in points)
        svg.append(f'<polyline points="{path}" fill="none" stroke="{colour}" stroke-width="2"/>')
        svg.extend(f'<circle cx="{a}" cy="{b}" r="3.5" fill="{colour}"/>' for a, b in points)
        text(points[-1][0] + 10, points[-1][1] + 4, design, f'fill="{colour}" font-weight="bold"')

(HERE / "../../docs/images/retire-or-homes.svg").write_text("\n".join(svg + ["</svg>\n"]))
