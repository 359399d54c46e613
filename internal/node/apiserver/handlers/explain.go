package handlers

import (
	"context"
	"log/slog"
	"sync"
	"time"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/apiserver/admission"
	"keelway.example/oncesig/internal/node/apiserver/refusal"
	"keelway.example/oncesig/internal/protocol/service"
)

// The most refusals that are logged in a second, for all clients together and for strangers.
const clientsLines, strangersLines = 100, 10

// refusalLog lets an operator find out afterwards why a request ID was refused.
type refusalLog struct {
	log                *slog.Logger
	clients, strangers allowance
}

// allowance counts the refusals of one second.
type allowance struct {
	mu           sync.Mutex
	second       int64
	seen, missed int
}

// take reports whether there may be a line, and how many refusals had none since the last.
func (a *allowance) take(most int) (missed int, ok bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if now := time.Now().Unix(); now != a.second {
		a.second, a.seen = now, 0
	}
	if a.seen++; a.seen > most {
		a.missed++
		return 0, false
	}
	missed, a.missed = a.missed, 0
	return missed, true
}

// note logs a refusal. Those that come in crowds and end nothing are logged only at debug level.
func (l *refusalLog) note(who *admission.Caller, call *service.Call, id string, no *pb.Refusal) {
	level := slog.LevelInfo
	if code := service.Code(no.Code); code == service.Retry || code == service.NotFound {
		level = slog.LevelDebug
	}
	if !l.log.Enabled(context.Background(), level) {
		return
	}
	lines, most := &l.strangers, strangersLines
	if who.Accepted.Load() && level == slog.LevelInfo {
		lines, most = &l.clients, clientsLines
	}
	missed, ok := lines.take(most)
	if !ok {
		return
	}
	if ident.CheckName(call.ID.Name) != nil {
		id = refusal.Clip(id)
	} else {
		id = call.ID.String()
	}
	facts := []slog.Attr{slog.String("request_id", id), slog.String("code", no.Code), slog.String("cause", no.Message), slog.String("client", who.Client.String())}
	if no.Job != "" {
		facts[0] = slog.String("job", no.Job)
	}
	if call.Key != (ident.Key{}) {
		facts = append(facts, slog.String("key", call.Key.String()))
	}
	if missed > 0 {
		facts = append(facts, slog.Int("not_logged", missed))
	}
	l.log.LogAttrs(context.Background(), level, "refused a request", facts...)
}
