# An audit that says what it did not see

**Stands.** The code is in `internal/ops/audit/series`.

## Which export frees records

Every export used to move the party's mark. One copy taken for a look let the party delete 8,606 of 130,000 records that the timer's exports never got.

| Option | Result |
|---|---|
| Only `--dir` moves the mark | A second directory does the same harm. |
| Move it only if the export starts at the mark | So does a copy made with `--after` the newest regular export. |
| Move it to where the export *started* | Safe for one copy, but not for a chain of two, and it always keeps a turn too much. |
| A mark for each series, and obey the lowest | One forgotten directory holds half the disk, and an alarm, for ever. |
| **The mark names one series, and `--regular` changes it** | Chosen. A mistake keeps records too long, and both the exporter and `export_overdue` say so. |

The first directory becomes the series by itself, so that a timer from an earlier release needs no change.

## Files and holes

`verify` chose files by their endings, and followed no link, so it called chains whole beside the proof of a rollback. It now goes by content, and
names whatever it leaves out. An unfinished export is named and not judged, since a killed exporter would otherwise accuse its party.

A window's start was reported as a `gap`, like a hole. Letting `--strict` pass a late start would have weakened every script that uses it to prove a whole
history, and failing a plain `verify` on a gap would fail on a damaged disk. So a whole window has an exit status of its own, 3.

## Listing signatures

The manual's recipe omitted 150 of 25,380 signatures. A release is noted with the next group, so the last claims of each export read `unrecorded`, and
their releases lay in the next file. `print` now reads its files twice. It keeps only releases that cross a file's edge and hashes of groups where files overlap, since all of
them would take gigabytes for a day. The recipe also keeps `unrecorded` shares, which a crash leaves for good.

`--compress` stays off by default: it makes a share 50 bytes for 460, but scripts expect JSON Lines from `--out`. The shipped timer turns it on.
