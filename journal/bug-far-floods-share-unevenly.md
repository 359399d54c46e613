# Seven distant coordinators that are all flooded share a cell unevenly

**Found by** the model of the coordinators' windows. Its test had passed on a lowered floor.

Seven coordinators, 70 ms from a cell that signs 200,000 a second, are each offered 90,000. Each should sign at least 22,000, and the worst signs about 19,500. The cell stays busy, and what is signed is in time.

Each window is steered alone, from its own delays, and nothing evens them out. No fix was tried, for lack of time.

Test, expected to fail: `TestEachWindowGetsItsShareInTime` in `internal/coordinator/window`. It still fails outright below 19,500.

State: open
