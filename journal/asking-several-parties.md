# One package asks several parties

**Stands.** The code is in `internal/peers/ask`.

## The problem

The courier, the desk of keys, the desk of freezes, the status and the relay's challenge each kept tickets, awaited peers, a deadline and a way to end once. They had drifted: the last two waited out their time for a link that was lost, and three ways of ending with nobody to ask were in use.

## The choice

A caller embeds `ask.Poll` in its own record of the answers, and keeps its own rule for counting them. The rival, a poll that collects typed replies, fits only the courier. The desk judges vouchers in jobs before they count, and a freeze counts signatures by party.

Two differences stay, as fields. The desk takes a party's first answer for all its clones, and it holds a poll open while a job could decide it. `call/inquiry.go` and `panels` are left alone, since they are on the signing path and ask again.

## What it gained

A reading had promised 270 fewer lines. The five callers lost 125, and the package has about as many, so the gain is only that there is one copy. A poll with nobody to ask now always ends in the next step. The desk no longer takes an answer from a link that was lost and made again. No existing test changed.
