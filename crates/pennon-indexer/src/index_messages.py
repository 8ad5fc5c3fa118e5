"""Reads and writes the few protobuf messages of Lance for which pylance has no interface."""

from typing import Any

Fields = list[tuple[int, Any]]
"""The number and the value of each field: an `int`, or the `bytes` of a string or a message."""

VARINT_WIRE_TYPE, BYTES_WIRE_TYPE = 0, 2


def encode_varint(value: int) -> bytes:
    encoded = bytearray()
    while value >= 0x80:
        encoded.append(value & 0x7F | 0x80)
        value >>= 7
    return bytes([*encoded, value])


def decode_varint(data: bytes, offset: int) -> tuple[int, int]:
    """Returns the value, and the offset after it."""
    value = shift = 0
    while True:
        byte, offset = data[offset], offset + 1
        value, shift = value | (byte & 0x7F) << shift, shift + 7
        if byte < 0x80:
            return value, offset


def encode_message(fields: Fields) -> bytes:
    parts = []
    for number, value in fields:
        if isinstance(value, int):
            parts += [encode_varint(number << 3 | VARINT_WIRE_TYPE), encode_varint(value)]
        else:
            parts += [
                encode_varint(number << 3 | BYTES_WIRE_TYPE),
                encode_varint(len(value)),
                value,
            ]
    return b"".join(parts)


def decode_message(data: bytes) -> Fields:
    fields: Fields = []
    offset = 0
    while offset < len(data):
        tag, offset = decode_varint(data, offset)
        value, offset = decode_varint(data, offset)
        if tag & 7 == VARINT_WIRE_TYPE:
            fields.append((tag >> 3, value))
        elif tag & 7 == BYTES_WIRE_TYPE:
            fields.append((tag >> 3, data[offset : offset + value]))
            offset += value
        else:
            raise ValueError(f"field {tag >> 3} has the unsupported wire type {tag & 7}")
    return fields
