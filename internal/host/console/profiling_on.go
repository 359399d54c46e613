//go:build profile

package console

// Profiling is whether this build gives up rule 26, to serve profiles and print tracebacks.
// The tag `profile` shows where a node's time goes. It is off because those show parts of
// secrets. Use it, by `make profile`, only with throw-away keys. See journal/tracebacks.md.
const Profiling = true
