"""File contents as cells of equal length, each of which names the write that produced it.

A cell is its 8-byte token and pseudorandom bytes derived from the key and the token.
"""

import hashlib
import random

HOLE_TOKEN = 0
CORRUPT_TOKEN = -1
_TOKEN_BYTES = 8


def create_tokens(cell_count: int) -> list[int]:
    first_token = random.randrange(1, 1 << 48)
    return list(range(first_token, first_token + cell_count))


def encode_cells(key: str, tokens: list[int], cell_bytes: int) -> bytes:
    return b"".join(_encode_cell(key, token, cell_bytes) for token in tokens)


def decode_cells(key: str, data: bytes, cell_bytes: int) -> list[int]:
    """Compares every byte. A cell that no write can have produced gives CORRUPT_TOKEN."""
    tokens = []
    for offset in range(0, len(data), cell_bytes):
        cell = data[offset:offset + cell_bytes]
        token = int.from_bytes(cell[:_TOKEN_BYTES])
        tokens.append(token if cell == _encode_cell(key, token, cell_bytes) else CORRUPT_TOKEN)
    return tokens


def _encode_cell(key: str, token: int, cell_bytes: int) -> bytes:
    if token == HOLE_TOKEN:
        return bytes(cell_bytes)
    header = token.to_bytes(_TOKEN_BYTES)
    return header + hashlib.shake_128(key.encode() + header).digest(cell_bytes - _TOKEN_BYTES)
