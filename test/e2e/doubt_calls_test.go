package e2e

import (
	"context"
	"errors"
	"time"

	"keelway.example/oncesig/client"
)

// answerOrDoubt repeats a call until it has a final answer or is in doubt. The SDK by itself would wait for the doubt to end.
func (c *cluster) answerOrDoubt(call func(context.Context) error) (answer error) {
	c.t.Helper()
	c.Await(func() error {
		ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
		defer cancel()
		answer = call(ctx)
		if errors.Is(answer, client.ErrRetry) && !errors.Is(answer, client.ErrInDoubt) {
			return answer
		}
		return nil
	})
	return answer
}
