"""Files of class names, as people and spreadsheets save them."""

import itertools

import pytest

from fedmerge import InvalidInputError, LimitExceededError
from fedmerge.formats.barcodes import find_repeated_gtin
from fedmerge.formats.class_list import MAX_CLASS_FILE_BYTES, read_class_list

CATALOG = ("00012345678905", "04006381333931")
NAMES = ["00036000291452", "05000112637922", "96385074"]
TEXT = "\n".join(NAMES)


@pytest.mark.parametrize(
    ("suffix", "text"),
    [
        (".txt", TEXT),
        (".txt", "\ufeff" + "\r\n".join(NAMES) + "\r\n\r\n"),
        (".txt", "\r".join(f" {name}\t" for name in NAMES)),
        (".csv", "\n\n".join(f'"{name}"' for name in NAMES)),
        (".csv", "\n".join(f'="{name}"' for name in NAMES)),
        (".csv", ";\n".join(NAMES) + ";\n;\n"),
        (".txt", f"GTIN\n{TEXT}"),
        (".csv", f"New products;\n\nEAN-13;\n{TEXT}"),
        (".csv", "".join(f'{name},"Milk, 1.5%"\n' for name in NAMES)),
        (".csv", "sep=;\nName;Price;Barcode\n" + "".join(f"Milk;1,29;{name}\n" for name in NAMES)),
        (".tsv", "".join(f'"Olive oil\n1 l"\t{name}\n' for name in NAMES)),
        (".json", str(NAMES).replace("'", '"')),
    ],
)
def test_saved_list_gives_the_clean_names(tmp_path, suffix, text):
    (path := tmp_path / f"classes{suffix}").write_bytes(text.encode())
    assert read_class_list(path, CATALOG) == NAMES


def test_produce_codes_and_compressed_barcodes_are_names_among_barcodes(tmp_path):
    names = ["4011", *NAMES, "94011", "04252614"]
    (path := tmp_path / "classes.txt").write_text("\n".join(names))
    assert read_class_list(path, CATALOG) == read_class_list(path) == names


def test_column_of_a_table_follows_the_catalog_or_the_option(tmp_path):
    (path := tmp_path / "classes.csv").write_text(f"gtin,name,Artikel\n{NAMES[0]},Oat milk,A-17\n")
    assert read_class_list(path, CATALOG) == NAMES[:1]
    assert read_class_list(path, ["Rye bread"]) == ["Oat milk"]
    assert read_class_list(path, ["A-1"], "artikel") == read_class_list(path, ["A-1"], "3") == ["A-17"]
    for catalog, column in (((), None), (["A-1"], None), (CATALOG, "ean"), (CATALOG, "0")):
        with pytest.raises(InvalidInputError, match="--column"):
            read_class_list(path, catalog, column)


@pytest.mark.parametrize(
    ("text", "catalog", "message"),
    [
        (f"{NAMES[0]},{NAMES[1]}", CATALOG, "several columns"),
        (f"{NAMES[0]},Milk\n,Bread", CATALOG, "Line 2 .* no value in column 1"),
        (f"Artikel,Text\n{NAMES[0]},Milk", CATALOG, "Line 1 .* not a GTIN"),
        ("name,price\nMilk, 1.5%,2", ["tea"], "Line 2 .* more columns"),
        ("4011\n4062\nloose\n4065", [], "Line 3 .* not a number"),
        ("Sortiment\n\nOat milk\nRye bread", ["tea"], "Line 1 .* title"),
        ("Sortiment\nname\nOat milk", ["tea"], "Line 2 .* heading"),
        ("Oat milk\nRye bread\nTotal: 2", ["tea"], "Line 3 .* summary"),
        ("Produkt\nOat milk\nRye bread", ["tea"], "Line 1 .* may be a heading"),
        ("Artikel\nA-17\nA-18", ["A-1"], "Line 1 .* may be a heading"),
        ("0\nOat milk\nRye bread", ["tea"], "Line 1 .* may be a heading"),
        (f'{NAMES[0]},"Big pizza\n{NAMES[1]},Milk', CATALOG, "Line 2 .* not CSV"),
        (f'{NAMES[0]},"Big pizza\n{NAMES[1]},12" thin\n{NAMES[2]},Milk', CATALOG, "Line 2 .* not CSV"),
    ],
)
def test_ambiguous_table_is_refused(tmp_path, text, catalog, message):
    (path := tmp_path / "classes.csv").write_text(text)
    with pytest.raises(InvalidInputError, match=message):
        read_class_list(path, catalog)


@pytest.mark.parametrize(
    ("text", "column", "expected"),
    [
        ("Produkt\nOat milk\nRye bread", "Produkt", ["Oat milk", "Rye bread"]),
        ("Oat milk\nRye bread", "1", ["Oat milk", "Rye bread"]),
        ("tea\nRye bread", None, ["tea", "Rye bread"]),
        ("A-17\nBC-180", None, ["A-17", "BC-180"]),
    ],
)
def test_first_row_of_a_table_is_settled_by_the_option_or_its_form(tmp_path, text, column, expected):
    (path := tmp_path / "classes.csv").write_text(text)
    assert read_class_list(path, ["tea"], column) == expected


def test_compressed_and_full_form_of_a_barcode_are_one_product(tmp_path):
    for name, known_name in itertools.permutations(["04252614", "0042100005264"]):
        assert find_repeated_gtin([name], [known_name]) == (name, known_name)
        (path := tmp_path / "classes.txt").write_text(name)
        with pytest.raises(InvalidInputError, match=known_name):
            read_class_list(path, [known_name])


def test_any_text_is_a_name(tmp_path):
    names = ["Milk, 1.5%", '12" pizza', "-5 [red]; large", "#1 rice", "007", "7", "牛乳"]
    (path := tmp_path / "classes.txt").write_text("\n".join(names), encoding="utf-8")
    assert read_class_list(path) == names


@pytest.mark.parametrize(
    ("content", "code", "text"),
    [
        (f"{TEXT}\nGTIN\n4011", "invalid_class_file", "Line 4 .* heading"),
        (f"Artikelnummer\n{NAMES[0]}", "invalid_class_file", "Line 1 .* not a GTIN"),
        ("Oat milk\nRye bread", "invalid_class_file", "Line 1 .* not a GTIN"),
        (f"{TEXT}\n{NAMES[0][2:]}", "invalid_class_file", "Line 1 .* only in its leading zeros"),
        ("5000112637923", "invalid_class_file", "check digit"),
        ("4012350000000", "invalid_class_file", "rounded"),
        ("5000210000000", "invalid_class_file", "rounded"),  # Its check digit is right by chance.
        (f"New products, week 12\n{TEXT}", "invalid_class_file", "Line 1 .* not a GTIN"),
        (f"{TEXT}\nTotal: 3", "invalid_class_file", "Line 4 .* not a GTIN"),
        (TEXT.replace("\n", "\ndiscontinued\n", 1), "invalid_class_file", "Line 2 .* not a GTIN"),
        ("4011\n4062\nloose\n4065", "invalid_class_file", "Line 3 .* or a produce code"),
        *(
            (f"milk\n{cell}\nsalt", "invalid_class_file", "Line 2 .* spreadsheet")
            for cell in ("#N/A", "#DIV/0!", "#NAME?", "#WERT!", "#####", "Err:502", "=A1", "sep=;", "NaN")
        ),
        (f"{NAMES[0]};Milk", "invalid_class_file", "columns"),
        ("# Exported on Monday\nmilk", "invalid_class_file", "Line 1 .* comment"),
        ('milk\n"olive oil\n1 l"', "invalid_class_file", "Line 2 .* several lines"),
        ("milk\nbarcode\nsalt", "invalid_class_file", "Line 2 .* heading"),
        ("name,price\nmilk,1.99", "invalid_class_file", "Line 1 .* columns"),
        ('["milk", "salt"]', "invalid_class_file", "Line 1 .* heading"),
        ("cr\ufffdme", "invalid_class_file", "FFFD"),
        (f"{TEXT}\n0000000000000", "invalid_class_file", "Line 4 .* spreadsheet"),
        ("olive\xa0oil", "invalid_class_file", "00A0"),
        (",".join(NAMES), "invalid_class_file", "columns"),
        ("5.00011E+12", "invalid_class_file", "spreadsheet"),
        ("5000112637922.0", "invalid_class_file", "spreadsheet"),
        (f"'{NAMES[0]}", "invalid_class_file", "spreadsheet"),
        ("36000291452", "invalid_class_file", "leading zeros"),
        ("4006381333931", "invalid_class_file", CATALOG[1]),
        (TEXT.encode("utf-16"), "invalid_class_file", "UTF-8"),
        (f"{TEXT}\n{NAMES[1]}", "duplicate_class", NAMES[1]),
        ("\n", "invalid_class_names", "empty"),
    ],
)
def test_line_that_is_probably_no_name_is_refused(tmp_path, content, code, text):
    (path := tmp_path / "classes.txt").write_bytes(
        content if isinstance(content, bytes) else content.encode()
    )
    with pytest.raises(InvalidInputError, match=text) as error:
        read_class_list(path, CATALOG)
    assert error.value.code == code


def test_check_digits_and_lengths_tell_stripped_gtins_from_other_numbers(tmp_path):
    for text in ("36000291452\n12345678905\n", "71000000001\n71000000002\n810000000003\n"):
        (path := tmp_path / "classes.csv").write_text(text)
        with pytest.raises(InvalidInputError, match=r"Line 1 .* leading zeros"):
            read_class_list(path)
    article_numbers = [str(number) for number in range(36000291450, 36000291470)]
    path.write_text("\n".join(article_numbers))
    assert read_class_list(path) == article_numbers


@pytest.mark.parametrize("suffix", [".txt", ".json"])
def test_oversized_file_is_refused_before_it_is_decoded(tmp_path, suffix):
    with (path := tmp_path / f"classes{suffix}").open("wb") as file:
        file.write(b"\xff")
        file.truncate(MAX_CLASS_FILE_BYTES + 1)
    with pytest.raises(LimitExceededError, match=f"{MAX_CLASS_FILE_BYTES + 1} bytes"):
        read_class_list(path)
