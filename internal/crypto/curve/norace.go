//go:build !race

package curve

// raceDetector is whether this build has it. Vector code then does without the atomic loads
// that steer the compiler, since each would be a call, and cost more than a multiplication.
const raceDetector = false
