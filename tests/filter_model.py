"""Columns of every type that a filter can name, and random filters on them."""

import datetime
import random
import uuid
from dataclasses import dataclass, replace
from decimal import Decimal

import numpy as np
import pandas as pd
import pyarrow as pa

OPERATORS = ["=", "==", "!=", "<>", "<", "<=", ">", ">="]
NUMBERS = [
    *["0", "-0.0", "1", "-1", "1.0", "1.5", ".5", "5.", "0.1", "-0.25", "1e0", "12e-1", "1E2"],
    *["127", "128", "-129", "255", "256", "2049", "70000", "16777217", "4294967296", "1.255"],
    *["1e-10", "1e-50", "1e30", "1e39", "1e400", "-1e400", "1.250", "-(-1)", "(1)", "1L", "007"],
    *["1.00000000000000000001", "0.99999999999999999999", "1.23456789012345678901"],
    *[f"{2**53 + 1}{suffix}" for suffix in ["", ".0", "e0"]],
    *[f"{2**53}.5", f"{2**63 - 1}.0", f"{2**64 - 2}.5", "123456789012345678901234567890"],
    *map(str, [2**63 - 1, 2**63, -(2**63), -(2**63) - 1, 2**64 - 1, 2**64]),
    # Near the middle between two floats of 32 or 16 bits.
    *["1.0000000596046448", "1.00048828125", "1.00048828126"],
]
TIME_TEXTS = [
    *["2026-06-03", "2026-6-3", "20260603", "1969-12-31", "1500-01-01", "9999-12-31", "13:00:00"],
    *["2026-06-03 00:00:00", "2026-06-03T09:00:00", "2026-06-02 15:00:00", "2026-06-03 00:00"],
    *["2026-06-03T00:00:00Z", "2026-06-03 09:00:00+09:00", "2026-06-02T17:00:00-07:00"],
    *["2026-06-03 00:00:00+09:00", "2026-06-03 00:00:00 +0000", "1969-12-31 23:59:59.5+00:00"],
    *[
        f"2026-06-03 00:00:00.{it}{zone}"
        for it in ["5", "123456", "123456789"]
        for zone in ["", "Z"]
    ],
    *["2026-03-08 02:30:00", "2026-11-01 01:30:00", "2026-06-02 23:59:60", "46800"],
]
TIME_PREFIXES = ["", "DATE ", "date ", "TIME ", "TIMESTAMP ", "TIMESTAMP(0) ", "TIMESTAMP(9) "]
TIMES = [f"{prefix}'{text}'" for prefix in TIME_PREFIXES for text in TIME_TEXTS]
TEXTS = [
    *["''", "'a'", "'A'", "'a '", "'it''s'", r"'a\b'", "'é'", "'😀'", "'1'", "'%'", "'{\"a\": 1}'"],
    *['"a"', '"text"', '"TEXT"', '"id"', '"it\'s"', '"a""b"', "DATE '2026-06-03'", "'2026-06-03'"],
]
BYTES = ["X''", "X'00'", "x'0102'", "X'01ff'", "0x0102", "X'102'", f"X'{uuid.UUID(int=1).hex}'"]
ANY_LITERALS = [*NUMBERS[:6], *TEXTS[:2], *BYTES[:3], "TRUE", "false", "NULL", *TIMES[::29]]


@dataclass
class Column:
    values: pa.Array
    # No comparison with one of these may be refused.
    ordinary_literals: list[str]
    other_literals: list[str]


def build_integer_column(data_type):
    limits = np.iinfo(data_type.to_pandas_dtype())
    values = [0, 1, 2, -1, 100, 127, 2**53, 2**53 + 1, limits.min, limits.max - 1, limits.max]
    values = [value for value in values if limits.min <= value <= limits.max]
    return Column(pa.array(values, data_type), [*map(str, values), "1.5", "2.0", "1e3"], NUMBERS)


def build_float_column(type_name):
    values = [0, -0.0, 0.1, 1, 1.5, -0.25, 2048, 2**24, 2**53, np.inf, -np.inf, np.nan, -np.nan]
    with np.errstate(over="ignore"):
        array = np.array(values, type_name)
    array = np.append(array, np.nextafter(array[3], array[4]))
    return Column(pa.array(array), ["0", "0.1", "1", "-0.25", "1.5e0", "2048"], NUMBERS)


def build_decimal_column(data_type):
    values = [Decimal(text) for text in ["0", "1", "1.25", "1.26", "-0.25", "0.1", "100"]]
    if data_type.scale >= 20:
        values += [Decimal("1.23456789012345678901"), Decimal("1.00000000000000000001")]
    return Column(pa.array(values, data_type), ["0", "1", "1.25", "-0.25", "0.1", "100"], NUMBERS)


def build_timestamp_column(unit, zone):
    texts = ["2026-06-02T15", "2026-06-03T00", "2026-06-03T07", "2026-06-03T09", "2026-06-02T06"]
    texts += [f"2026-06-03T00:00:00.{fraction}" for fraction in ["5", "123456", "123456789"]]
    texts += ["1969-12-31T23:59:59.5", "1969-12-31", "2026-03-08T10:30", "2026-11-01T08:30"]
    ticks = np.array(texts, "datetime64[ns]").astype(f"datetime64[{unit}]").astype(np.int64)
    literals = ["TIMESTAMP '2026-06-03 09:00:00+09:00'", "'2026-06-03T00:00:00Z'"]
    if zone in (None, "UTC"):
        literals += ["TIMESTAMP '2026-06-03 00:00:00'", "'2026-06-03'", "DATE '2026-06-03'"]
    return Column(pa.array(ticks, pa.timestamp(unit, zone)), literals, TIMES)


def build_columns():
    strings = ["", "a", "A", "a ", "it's", "a\\b", "é", "😀", "text", "id", 'a"b', "2026-06-03"]
    dates = [datetime.date(2026, 6, day) for day in (2, 3, 4)] + [datetime.date(1969, 12, 31)]
    date_literals = ["DATE '2026-06-03'", "'2026-06-03'", "TIMESTAMP '2026-06-03 00:00:00'"]
    binaries, times = [b"", b"\0", b"\1\2", b"\1\xff"], [datetime.time(0), datetime.time(13)]
    integer_types = [f"{sign}int{bits}" for sign in ["", "u"] for bits in (8, 16, 32, 64)]
    uuids = pa.array([uuid.UUID(int=number).bytes for number in range(3)], pa.uuid())
    return {
        **{name: build_integer_column(pa.type_for_alias(name)) for name in integer_types},
        **{name: build_float_column(name) for name in ["float16", "float32", "float64"]},
        "price": build_decimal_column(pa.decimal128(5, 2)),
        "ratio": build_decimal_column(pa.decimal128(38, 20)),
        "wide": build_decimal_column(pa.decimal256(60, 25)),
        **{
            f"at_{unit}_{index}": build_timestamp_column(unit, zone)
            for unit in ["s", "ms", "us", "ns"]
            for index, zone in enumerate(
                [None, "UTC", "Asia/Seoul", "America/Los_Angeles", "-07:00"]
            )
        },
        "date32": Column(pa.array(dates, pa.date32()), date_literals, TIMES),
        "date64": Column(pa.array(dates, pa.date64()), date_literals, TIMES),
        "time32": Column(pa.array(times, pa.time32("s")), ["TIME '13:00:00'"], TIMES),
        "time64": Column(pa.array(times, pa.time64("us")), ["'13:00:00'"], TIMES),
        "duration": Column(pa.array([0, 1], pa.duration("s")), [], NUMBERS),
        "text": Column(pa.array(strings), TEXTS[:12], TEXTS),
        "Large text": Column(pa.array(strings, pa.large_string()), TEXTS[:12], TEXTS),
        "category": Column(pa.array(strings).dictionary_encode(), TEXTS[:12], TEXTS),
        "bytes": Column(pa.array(binaries), BYTES[:4], BYTES),
        "large_bytes": Column(pa.array(binaries, pa.large_binary()), BYTES[:4], BYTES),
        "digest": Column(pa.array(binaries[2:], pa.binary(2)), BYTES[2:4], BYTES),
        "flag": Column(pa.array([True, False]), ["TRUE", "false"], NUMBERS[:3]),
        "uuid": Column(uuids, BYTES[-1:], BYTES),
        "bool8": Column(pa.array([0, 1], pa.int8()).cast(pa.bool8()), ["1"], ["TRUE"]),
        "json": Column(pa.array(['{"a": 1}', '"a"', "null", "1"], pa.json_()), [], TEXTS),
        "period": Column(pa.array(pd.period_range("1970-01-01", periods=3, freq="D")), [], NUMBERS),
        "tags": Column(pa.array([["a"], []]), [], TEXTS),
    }


class FilterModel:
    def __init__(self, seed, row_count=48):
        self.generator, self.columns = random.Random(seed), build_columns()
        arrays = {name: self.sample_values(it, row_count) for name, it in self.columns.items()}
        fields = {name: array for name, array in arrays.items() if " " not in name}
        is_null = pa.array(self.generator.random() < 0.2 for _ in range(row_count))
        arrays["nested"] = pa.StructArray.from_arrays(fields.values(), list(fields), mask=is_null)
        self.columns |= {f"nested.{name}": self.columns[name] for name in fields}
        for name in ["nested.float16", "nested.float32"]:
            # A list on such a field may hold only the numbers that its type holds exactly.
            literals = [it for it in self.columns[name].ordinary_literals if it != "0.1"]
            self.columns[name] = replace(self.columns[name], ordinary_literals=literals)
        vectors = pa.array([[index, 0] for index in range(row_count)], pa.list_(pa.float32(), 2))
        self.rows = pa.table({"id": range(row_count), "vector": vectors, **arrays})

    def sample_values(self, column, row_count):
        """Has each value and a null."""
        indexes = [None, *range(len(column.values))]
        indexes += self.generator.choices(indexes, k=row_count - len(indexes))
        self.generator.shuffle(indexes)
        return column.values.take(pa.array(indexes))

    def generate_condition(self, name):
        """A condition on column `name`, and whether it is ordinary and must be accepted."""
        choose, column = self.generator.choice, self.columns[name]
        is_ordinary = bool(column.ordinary_literals) and self.generator.random() < 0.4
        literals = column.ordinary_literals
        spellings = [f"`{name}`" if " " in name else name]
        if not is_ordinary:
            literals = choose([column.other_literals] * 4 + [ANY_LITERALS])
            spellings = [*spellings * 6, name.upper(), f"({spellings[0]})", f'"{name}"']
        operand, operator, negation = choose(spellings), choose(OPERATORS), choose(["", "NOT "])
        values = self.generator.choices([*literals, *["NULL"][: choose([0, 0, 1])]], k=12)
        if values[0].startswith('"') and is_ordinary:
            values[0] = "'a'"
        form = choose(["compare"] * 5 + ["reverse", "between", "in", "long in", "null", "column"])
        if form == "column":
            other = choose(
                [it for it in self.columns if it[:3] == name[:3] and " " not in it] or ["text"]
            )
            return f"{operand} {operator} {other}", False
        condition = {
            "compare": f"{operand} {operator} {values[1]}",
            "reverse": f"{values[0]} {operator} {operand}",
            "between": f"{operand} {negation}BETWEEN {values[0]} AND {values[1]}",
            "in": f"{operand} {negation}IN ({', '.join(values[: choose([1, 2, 4])])})",
            "long in": f"{operand} {negation}IN ({', '.join(values)})",
            "null": f"{operand} IS {negation}NULL",
        }[form]
        return condition, is_ordinary or (form == "null" and operand == spellings[0])

    def build_list_filters(self):
        """An `IN` list for each column, in the form of `generate_filter`. Each may be refused."""
        return [
            (f"{name} IN ({', '.join(column.other_literals[:12])})", False)
            for name, column in self.columns.items()
            if " " not in name
        ]

    def generate_filter(self):
        """Its conditions have distinct columns. DataFusion merges two `IN` lists of one column
        into a constant, which also selects the nulls."""
        names = self.generator.sample(list(self.columns), self.generator.choice([1, 1, 1, 2, 3]))
        text, is_ordinary = self.generate_condition(names[0])
        for name in names[1:]:
            condition, is_ordinary_condition = self.generate_condition(name)
            template = self.generator.choice(
                ["{} AND {}", "{} OR {}", "NOT ({}) and {}", "({}) OR NOT {}"]
            )
            text, is_ordinary = (
                template.format(text, condition),
                is_ordinary and is_ordinary_condition,
            )
        return text, is_ordinary
