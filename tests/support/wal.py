"""An encoder and a decoder of etcd's log format that share no code with the product's parser."""

import google_crc32c

METADATA, ENTRY, STATE, CRC, SNAPSHOT = range(1, 6)


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value % 128 + 128]) + encode_varint(value // 128)


def encode_message(fields, omits_defaults=False):
    return b"".join(
        encode_varint(8 * number) + encode_varint(value)
        if isinstance(value, int)
        else encode_varint(8 * number + 2) + encode_varint(len(value)) + value
        for number, value in fields.items()
        if value or not omits_defaults
    )


def encode_log(records, omits_defaults=False, earlier_records=()):
    """``records`` are (type, fields) pairs. The first frame has the checksum of ``earlier_records``."""
    frames = []
    checksum = google_crc32c.value(
        b"".join(encode_message(item, omits_defaults) for _, item in earlier_records)
    )
    for record_type, fields in [(CRC, {}), *records]:
        data = encode_message(fields, omits_defaults)
        checksum = google_crc32c.extend(checksum, data)
        record = encode_message({1: record_type, 2: checksum} | ({3: data} if data else {}), omits_defaults)
        padding = -len(record) % 8
        word = len(record) | (128 + padding if padding else 0) << 56
        frames.append(word.to_bytes(8, "little") + record + bytes(padding))
    return b"".join(frames)


def decode_message(message):
    stream = iter(message)

    def read_varint():
        byte = next(stream, 0)
        return byte if byte < 128 else byte - 128 + 128 * read_varint()

    fields = {}
    while tag := read_varint():
        value = read_varint()
        fields[tag // 8] = bytes(next(stream) for _ in range(value)) if tag % 8 else value
    return fields


def decode_log(content):
    """Return the records that follow the checksum record of a member's first file."""
    records, offset = [], 0
    while length := int.from_bytes(content[offset : offset + 7], "little"):
        record = decode_message(content[offset + 8 : offset + 8 + length])
        records.append((record[1], decode_message(record.get(3, b""))))
        offset += 8 + length + -length % 8
    return records[1:]
