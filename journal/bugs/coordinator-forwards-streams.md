# A coordinator can forward a client's streams to another

**Found by** reading, when [credentials](../credentials.md) were bound to calls.

**How it shows.** A coordinator that a client dials can pass the stream on, and so hold a connection elsewhere in the client's name.

**Why it has no fix.** That is just what a balancer does. Binding the credential to the TLS session or the URL would shut out every balancer that ends TLS, the shipped one included.

**What it costs.** The forwarder can change no call, make none and repeat none. It keeps the connection only while it passes on the client's own batches, for which the client would have held one anyway.

**Test.** `TestACredentialIsUselessToWhoeverReceivesIt` in `internal/node/apiserver`.

State: no fix
