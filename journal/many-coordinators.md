# Many coordinators

**Link a party to its twins in the two lowest cells and in a ring.** Every twin was linked to every other, so links grew with the square of the
cells. Only the two lowest cells' word decides anything about keys. The ring
keeps signed files spreading while those are down.

**Let a coordinator with no call at stake rest.** A busy cell's parties sent every coordinator 42 heartbeats a second, and
sorted all coordinators' reports for each. One that rests gets four. A call
ends the rest, and so does any party's word that another is overdue.

**Have many coordinators share a handful's leases in idle lanes.** Each held two blocks in every lane and fetched them at its own pace, so a
hundred asked each party for four million nonces at once.

**Add workloads for one large cell and for three on separate machines.** 

**Let a run have any number of coordinators.** 

**Look at a party's leases only when one has changed.** With a hundred coordinators waiting for blocks, their repeated requests took
half of each party's CPU, and the cell signed 1,500 a second. A quiet
coordinator also no longer asks for a second block of each lane that it tries.

**Space small batches widely while many coordinators send them.** Parties no longer warn resting coordinators of failures, which saved no call.
The limits are switches for now.

**Settle the limits for many senders, and let a gathering wait for them.** 

**Warn resting coordinators of a failure after all, and count senders at once.** Without the warning, the first call after a failure burns nonces on dead lanes.

**Keep a resting coordinator's links in step.** 

**Make a failover to a quiet coordinator as quick as one to a busy one.** It asked the parties about a client that it had not met, and waited a round
trip to find that a far party was dead. It now takes the policies' word for
the one, and the near parties' for the other. A handful do not rest at all.

**Add a script that times a cell with many coordinators.** 

**Count a crowd that begins to send as a surge.** 

**Describe what many coordinators and cells do.** 
