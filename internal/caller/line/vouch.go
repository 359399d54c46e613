package line

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
)

var errUnvouched = errors.New("the parties do not vouch for the keys that the coordinator returned")

// Confirm has the parties sign for keys that a coordinator returned, which must be
// in group unless that is empty. A failure is the coordinator's, so the caller
// tries another. The challenge keeps it from showing vouchers from before a key was disabled.
// A nil identity trusts its gateway.
func (id *Identity) Confirm(ctx context.Context, api pb.SignerClient, group string, keys ...*pb.Key) error {
	if id == nil {
		return nil
	}
	for some := range slices.Chunk(keys, service.MaxLabels) {
		if group != "" && slices.ContainsFunc(some, func(key *pb.Key) bool { return key.Group != group }) {
			return ErrOtherKeys
		}
		if err := id.confirmGroups(ctx, api, some); err != nil {
			return err
		}
	}
	return nil
}

// confirmGroups asks about keys together, and failing that about half of their groups at
// a time. Each group has parties that show it to the client, but these need not be the same.
func (id *Identity) confirmGroups(ctx context.Context, api pb.SignerClient, keys []*pb.Key) error {
	err := id.confirmAtOnce(ctx, api, keys)
	if !errors.Is(err, errUnvouched) || ctx.Err() != nil {
		return err
	}
	var halves [2][]*pb.Key
	places := map[string]int{}
	for _, key := range keys {
		place, seen := places[key.Group]
		if !seen {
			place = len(places) % 2
			places[key.Group] = place
		}
		halves[place] = append(halves[place], key)
	}
	if len(places) == 1 {
		return err
	}
	if err := id.confirmGroups(ctx, api, halves[0]); err != nil {
		return err
	}
	return id.confirmGroups(ctx, api, halves[1])
}

func (id *Identity) confirmAtOnce(ctx context.Context, api pb.SignerClient, keys []*pb.Key) error {
	r := service.VouchKeys{Challenge: make([]byte, service.ChallengeSize)}
	rand.Read(r.Challenge)
	for _, key := range keys {
		parsed, err := ident.ParseKey(key.Id)
		if err != nil {
			return ErrOtherKeys
		}
		r.Keys = append(r.Keys, service.KeyInfo{ID: parsed, Group: key.Group, Label: key.Label, Disabled: key.Disabled})
	}
	tags, cover := id.Approve(r.Digest)
	reply, err := api.VouchKeys(ctx, &pb.VouchKeysRequest{Keys: keys, Tags: tags, Challenge: r.Challenge}, cover)
	if err != nil {
		return fmt.Errorf("%w: %s", errUnvouched, err.Error())
	}
	if !id.vouched(r, reply.Vouchers) {
		return errUnvouched
	}
	return nil
}

func (id *Identity) vouched(r service.VouchKeys, given []*pb.Voucher) bool {
	vouchers := make([]service.Voucher, len(given))
	for i, v := range given {
		vouchers[i].Party = ident.Party(v.Party)
		copy(vouchers[i].Signature[:], v.Signature)
	}
	return r.Vouched(id.keyEpoch(), vouchers)
}
