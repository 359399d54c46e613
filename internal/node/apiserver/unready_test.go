package apiserver_test

import (
	"fmt"
	"testing"
	"time"

	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/protocol/service"
)

func TestARequestWithNoIDIsRefusedPromptlyWhileThereIsNoStamp(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		r := rigOf(t, cluster)
		r.Unready.Store(true)
		began := time.Now()
		r.wantRefusal(r.do("POST", "/v1/sign", fmt.Sprintf(`{"key":"%s","message":""}`, r.key)), 503, service.Retry, "")
		if took := time.Since(began); took > time.Second {
			t.Errorf("the refusal took %v", took)
		}
	})
}
