# `oncesig verify --key ID` said `valid` for a signature by another key

**Found by** a model tester (the command line).

A client made a key whose label was the ID of a customer's derived key. `verify --key` with that ID then accepted the client's own signatures.
`sign`, `keys show`, `policy disable-key` and `policy await` took the labelled key too.

Where no stored key had the ID, the command line looked the digits up as a label, and no derived or foreign key is stored. 64 hex digits are an ID and nothing
else in every command, and a label of that form is written `label:DIGITS`. Keeping the look-up for digits that are no point of the curve was rejected: one hash
in sixteen is such a point, so a script with hashes for labels would fail for some customers only. Refusing to make such labels would not have helped with those that exist.

Tests: `TestALabelNeverStandsInForAKeyWithThatID` and `TestALabelOf64HexDigitsCanBeUsed` in `internal/ops/cli/callers`.

State: fixed
