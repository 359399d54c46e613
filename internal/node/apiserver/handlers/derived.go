package handlers

import (
	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/protocol/service"
)

// derivedKeyOf is the ID of the child under which a call's signature verifies. It is nil if the
// call has no path, or one whose address is never given out because programs may disagree on it.
func derivedKeyOf(call *service.Call) *string {
	if call.Path == "" || pb.CheckAddress(call.Path) != nil {
		return nil
	}
	if call.Hint != nil {
		return new(call.Hint.Signer.String())
	}
	child, err := service.SigningKey(call.Key, call.Path)
	if err != nil {
		return nil
	}
	return new(child.String())
}
