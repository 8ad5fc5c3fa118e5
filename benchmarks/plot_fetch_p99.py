"""Draws the fetch p99 of each second of a run as an SVG file, on a logarithmic axis.

The input is the JSON report of `pennon bench run`, or a text file with one p99 in milliseconds for
each second. `inf` is a second in which over 1% of the fetches failed.
"""

import argparse
import json
import math
from html import escape
from pathlib import Path

WIDTH, HEIGHT = 680, 200
EVENT_LABELS = {"pause_zone": "A zone is silent", "kill_zone": "A zone is dead"}
STYLE = "text{font:13px system-ui,sans-serif;fill:#333}"

Event = tuple[float, float, str]


def read_run(path: Path) -> tuple[list[float], list[Event]]:
    text = path.read_text()
    if path.suffix != ".json":
        return [float(word) for word in text.split()], []
    report = json.loads(text)
    p99s_ms = [point["fetch_p99_ms"] for point in report["series"]]
    events = [
        (it["start_s"], it["end_s"], EVENT_LABELS.get(it["action"], it["action"]))
        for it in report["events"]
    ]
    return [math.inf if value is None else value for value in p99s_ms], events


def parse_event(text: str) -> Event:
    start_s, end_s, label = text.split(":", 2)
    return float(start_s), float(end_s), label


def draw_plot(p99s_ms: list[float], events: list[Event], title: str, limit_ms: float) -> str:
    finite_values = [limit_ms, *(value for value in p99s_ms if 0 < value < math.inf)]
    min_exponent = math.floor(math.log10(min(finite_values)))
    max_exponent = math.floor(math.log10(max(finite_values))) + 1

    def get_x(time_s: float) -> float:
        return round(WIDTH * time_s / len(p99s_ms), 1)

    def get_y(value_ms: float) -> float:
        exponent = min(math.log10(max(value_ms, 10**min_exponent)), max_exponent)
        return round(HEIGHT * (max_exponent - exponent) / (max_exponent - min_exponent), 1)

    def draw_text(x: float, y: float, text: str, anchor: str = "middle") -> str:
        return f'<text x="{x:g}" y="{y:g}" text-anchor="{anchor}">{escape(text)}</text>'

    box = (-72, -48, WIDTH + 96, HEIGHT + 92)
    elements = [
        '<svg xmlns="http://www.w3.org/2000/svg" viewBox="{} {} {} {}">'.format(*box),
        f"<title>{escape(title)}</title><style>{STYLE}</style>",
        '<rect x="{}" y="{}" width="{}" height="{}" fill="#fff"/>'.format(*box),
        draw_text(0, -28, title, "start"),
        draw_text(WIDTH / 2, HEIGHT + 36, "Seconds"),
    ]
    for start_s, end_s, label in events:
        x, width = get_x(start_s), max(get_x(end_s - start_s), 2)
        elements.append(f'<rect x="{x}" width="{width}" height="{HEIGHT}" fill="#faeccc"/>')
        elements.append(draw_text(x + width / 2, -6, label))
    for value_ms in (10**exponent for exponent in range(min_exponent, max_exponent + 1)):
        elements.append(f'<path d="M0 {get_y(value_ms)}H{WIDTH}" stroke="#ddd"/>')
        elements.append(draw_text(-6, get_y(value_ms) + 4, f"{value_ms:,} ms", "end"))
    for time_s in range(0, len(p99s_ms) + 1, 10 * math.ceil(len(p99s_ms) / 120)):
        elements.append(draw_text(get_x(time_s), HEIGHT + 18, str(time_s)))
    limit_y = get_y(limit_ms)
    elements.append(f'<path d="M0 {limit_y}H{WIDTH}" stroke="#d55e00" stroke-dasharray="5"/>')
    elements.append(draw_text(WIDTH, limit_y - 5, f"Limit: {limit_ms:g} ms", "end"))
    points = [(get_x(time_s + 0.5), get_y(value)) for time_s, value in enumerate(p99s_ms)]
    coordinates = " ".join(f"{x},{y}" for x, y in points)
    elements.append(
        f'<polyline points="{coordinates}" fill="none" stroke="#0072b2" stroke-width="2"/>'
    )
    failures = [point for point, value in zip(points, p99s_ms, strict=True) if value == math.inf]
    elements += [f'<circle cx="{x}" cy="{y}" r="4" fill="#c00"/>' for x, y in failures]
    if failures:
        elements.append(draw_text(WIDTH, HEIGHT + 36, "Red: over 1% of the fetches failed", "end"))
    return "\n".join([*elements, "</svg>\n"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("input_path", type=Path)
    parser.add_argument("output_path", type=Path)
    parser.add_argument("--title", default="The fetch p99 of each second")
    parser.add_argument("--limit-ms", type=float, default=15)
    parser.add_argument(
        "--event",
        type=parse_event,
        action="append",
        metavar="START_S:END_S:LABEL",
        help="a shaded period; any replaces the events of the report",
    )
    arguments = parser.parse_args()
    p99s_ms, events = read_run(arguments.input_path)
    if not p99s_ms:
        parser.error(f"{arguments.input_path} has no second")
    plot = draw_plot(p99s_ms, arguments.event or events, arguments.title, arguments.limit_ms)
    arguments.output_path.write_text(plot)


if __name__ == "__main__":
    main()
