"""SVG elements for the plot tools."""

from html import escape

WIDTH, LEFT, RIGHT = 960, 70, 945
COLORS = ["#2a9d5c", "#2f76d2", "#b455c9", "#999999", "#d9822b", "#d1403f"]


def draw_text(x: float, y: float, text: str, anchor: str = "end", color: str = "#333") -> str:
    return (f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{color}">'
            f"{escape(text)}</text>")


def draw_line(points: list[tuple[float, float]], color: str) -> str:
    coordinates = " ".join(f"{x:.1f},{y:.1f}" for x, y in points)
    return f'<polyline points="{coordinates}" fill="none" stroke="{color}"/>'


def draw_marker(x: float, y: float, color: str, is_filled: bool) -> str:
    fill = color if is_filled else "#fff"
    return f'<circle cx="{x:.1f}" cy="{y:.1f}" r="3.5" fill="{fill}" stroke="{color}"/>'


def draw_grid_line(y: float, label: str) -> str:
    return draw_line([(LEFT, y), (RIGHT, y)], "#ddd") + draw_text(LEFT - 4, y + 4, label)


def format_document(shapes: list[str], height: int) -> str:
    return "\n".join([
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {height}" font-size="12" '
        'font-family="sans-serif"><rect width="100%" height="100%" fill="#fff"/>',
        *shapes, "</svg>"])
