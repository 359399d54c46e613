# A stranger's long request IDs stalled a coordinator

**Found by** a model tester (clients and connectors).

**How it showed.** A caller with a made-up secret sent seven calls a second, each with a request ID of 500 KB. On two cores, 228 of another client's 237 signatures were late.

**Cause.** The [check for a damaged ID](suggested-id-signs-twice.md) ran a regular expression over the whole text, which took 0.4 s. A label, group or path was likewise normalized before its length was checked, which took up to 38 ms.

**Fix.** One plain pass looks for the stamp. A limit on length would not have done, since a batch can hold a thousand shorter IDs. Text that is too long to become a label is not normalized. A batch of a thousand paths of combining marks still costs those 38 ms, which is less than signing them.

**Tests.** `TestALongIDIsRefusedWithoutMatchingItAgainstAPattern` in `internal/node/apiserver/handlers`, and `TestTextTooLongToBeALabelIsNotNormalized` in `api/oncesig/v1`.

State: fixed
