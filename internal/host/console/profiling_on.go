//go:build profile

package console

// Profiling is whether this build gives up rule 26, to serve profiles and print tracebacks.
const Profiling = true
