import csv
import os
import pathlib

import pytest

from oncesig import verify


@pytest.mark.skipif("ONCESIG_VECTORS" not in os.environ, reason="no directory of published vectors is named")
def test_bip_340_vectors() -> None:
    text = pathlib.Path(os.environ["ONCESIG_VECTORS"], "bip340/test-vectors.csv").read_text()
    rows = list(csv.DictReader(text.splitlines()))
    assert rows
    for row in rows:
        valid = verify(row["public key"], bytes.fromhex(row["message"]), bytes.fromhex(row["signature"]), "secp256k1")
        assert valid == (row["verification result"] == "TRUE"), row["comment"]
