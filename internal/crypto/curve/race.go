//go:build race

package curve

const raceDetector = true
