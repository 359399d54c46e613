# The gateway's token was printed by fmt and slog for a `Client`, and by slog's JSON for settings that hold an `Access`

**Found by** a model tester (the Go SDK).

fmt calls no method on an unexported field, and slog hands a nested value to encoding/json, for which `Access` had no method. Inside the SDK the token is kept in a function, which nothing prints, and `Access` has `MarshalText`.

A program that writes an `Access` out as JSON gets `"[redacted]"`; reading one in works as before. If a program keeps an `Access` or a `Config` in an unexported field of its own and prints that, fmt shows the token.
No method can prevent that while `Token` is a string.

Test: `TestTheTokenStaysOutOfLogs` in `client`.

State: fixed
