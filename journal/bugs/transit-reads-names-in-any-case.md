# Transit took `INPUT` for `input`, and signed its value

**Found by** a model tester (connectors).

Go's JSON decoder matches names in any case, and lets the last win. A name that is repeated, or is not in lower case, is refused. So is anything after the object.

Test: `TestAParameterIsTakenOnlyOnceAndAsItIsSpelt` in `internal/node/transit`.

State: fixed
