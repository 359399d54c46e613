package client

import (
	"fmt"
	"strings"
	"testing"
)

// Package fmt calls no method of what lies in an unexported field.
func TestAClientsOwnFieldsDoNotHoldItsToken(t *testing.T) {
	const token = "open-sesame"
	hidden := struct{ cfg settings }{settle(Config{Access: Access{Token: token}})}
	if text := fmt.Sprintf("%+v", hidden); strings.Contains(text, token) || hidden.cfg.inner().Token() != token {
		t.Errorf("the token is shown, or lost: %s", text)
	}
}
