package handlers

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/apiserver/admission"
	"keelway.example/oncesig/internal/protocol/service"
)

func TestALongIDIsLoggedWholeOnlyIfItIsValid(t *testing.T) {
	for size, whole := range map[int]bool{ident.MaxName: true, 500_000: false} {
		var out bytes.Buffer
		l := refusalLog{log: slog.New(slog.NewJSONHandler(&out, nil))}
		call := &service.Call{ID: ident.RequestID{Name: strings.Repeat("n", size)}}
		l.note(new(admission.Caller), call, call.ID.String(), &pb.Refusal{Code: string(service.Invalid)})
		if strings.Contains(out.String(), call.ID.String()) != whole || out.Len() == 0 || out.Len() > 1000 {
			t.Errorf("a name of %d bytes made a line of %d", size, out.Len())
		}
	}
}
