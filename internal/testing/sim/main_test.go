package sim

import (
	"testing"

	"keelway.example/oncesig/internal/crypto/curve"
)

// memoPoints is enough for the nonces with which all the timing cases of one seed begin.
const memoPoints = 3 << 20

func TestMain(m *testing.M) {
	curve.Memoize(memoPoints) //nolint:forbidigo // no secret here is real
	m.Run()
}
