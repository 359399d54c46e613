# One coordinator gave a label a second key, while another that ran beside it knew the first

**Found by** a [saga](../sagas.md), in about 8% of seeds.

A key was made through one coordinator, and every party then went back to an older disk. Only that coordinator's note knew. Any other called the key unknown, and made its label again. The parties now hold a coordinator's [signed tallies](../facts.md) against every caller.

Test: `TestSagasThatOnceFailed` in `internal/testing/sim`.

State: fixed
