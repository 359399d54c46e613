package space_test

import (
	"testing"
	"time"

	"keelway.example/oncesig/internal/host/hosttest"
)

func TestKeysThatFillTheirRoomLeaveEnoughToSign(t *testing.T) {
	v := &volume{T: t, host: hosttest.New(1), size: 64 << 20}
	p := v.start(time.Hour)
	p.KeysDirs, p.KeysBytes = []string{"keys"}, func() int64 { return v.stranger }
	v.host.Advance(time.Second)
	if p.ReserveRoom() >= p.KeysRoom() {
		t.Error("the reserve would leave no room for a key")
	}
	v.stranger = p.KeysRoom()
	v.host.Advance(time.Second)
	if want := v.size/20 + v.size/16; v.free() < want-4096 || v.free() > want+4096 || p.Full() != "" {
		t.Errorf("%d bytes are free, not %d: %s", v.free(), want, p.Full())
	}
}
