# Redials that had been cancelled held up the rest of a program's

**Found by** a model tester, by reading.

A process's redials are 2 ms apart, and each booked its moment in advance. After 10,000 clients were closed in an outage, another would wait for 20 s. They now wait in a line, which one that is cancelled leaves.

Test: `TestRedialsThatWereCancelledHoldUpNoOther` in `client`.

State: fixed
