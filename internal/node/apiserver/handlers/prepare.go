package handlers

import (
	"crypto/sha256"
	"errors"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/apiserver/admission"
	"keelway.example/oncesig/internal/node/apiserver/refusal"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/manifest"
)

// opOf is what a call on a stream asks for.
func opOf(in *pb.Call) service.Op {
	if in.Lookup {
		return service.Lookup
	}
	return service.Sign
}

// prepare checks a request and fills in its call.
func (a *API) prepare(call *service.Call, who *admission.Caller, op service.Op, in *pb.Call) *refusal.Refusal {
	call.Client, call.Op, call.Ref = who.Client, op, in.Ref
	if no := who.MayChange(); no != nil && op != service.Lookup && op != service.Match {
		return no
	}
	if in.Try != 0 { // its caller would go on to say what became of its tries, and take that for heard
		return refusal.Invalid("try", "tries are no longer served; upgrade this program's SDK to 0.8.0 or later, or set sending")
	}
	if op != service.Lookup {
		if no := a.setMessage(call, in); no != nil {
			return no
		}
	}
	var err error
	if call.ID, err = ident.ParseRequestID(in.RequestId); err != nil {
		return a.refuseID(op, in.RequestId, err)
	}
	epoch := a.manifest.Load().EpochOf(call.ID.Stamp.Cell)
	if op == service.Sign {
		if ident.Padded(call.ID.Name) {
			return refusal.Invalid("request_id", "%v. If it was signed with the space, a lookup or a cancel returns that signature", ident.ErrPadded)
		}
		call.Sending = min(in.Sending, service.MaxSending)
	}
	if len(in.Approval) > 0 {
		if who.Tagger != nil && approval.MarkOf(call.ID.Name) != "" { // a token would get round the job store, and its one signature
			return refusal.Invalid("request_id", "this is an ID of a job with an approval; send that as job")
		}
		call.Approval = new(ident.Tags)
		if no := readTags(call.Approval, epoch, "approval", in.Approval); no != nil {
			return no
		}
	}
	return approve(&call.Tags, epoch, who, in.Tags, func(cluster ident.ClusterID) ident.Digest { return digestOf(cluster, call) })
}

func (a *API) setMessage(call *service.Call, in *pb.Call) (no *refusal.Refusal) {
	var err error
	if call.Key, err = ident.ParseKey(in.Key); err != nil {
		return refusal.Invalid("key", "%v", err)
	}
	if call.Path, no = a.pathOf(in.Path); no != nil {
		return no
	}
	if len(in.Message) > ident.MaxMessage {
		return refusal.Invalid("message", "the limit is %d bytes, and this one has %d", ident.MaxMessage, len(in.Message))
	}
	call.Message, call.MessageHash = in.Message, sha256.Sum256(in.Message)
	return nil
}

// digestOf is what a call's tags are on.
func digestOf(cluster ident.ClusterID, call *service.Call) ident.Digest {
	if call.Op == service.Lookup || call.Op == service.Match {
		return approval.Lookup(cluster, call.ID)
	}
	digest := approval.Sign(cluster, call.ID, call.Key, call.Path, call.MessageHash)
	if call.Op == service.Cancel {
		return approval.Cancel(digest)
	}
	return digest
}

// unset refuses a field that is empty or null. That is most often a variable which
// was never set, and it must not do by accident what leaving the field out does.
func unset(field, ifLeftOut string) *refusal.Refusal {
	return refusal.Invalid(field, "is empty or null; give one, or leave it out to %s", ifLeftOut)
}

// checkGroup refuses a group that is given but empty.
func checkGroup(given *string) *refusal.Refusal {
	if given != nil && *given == "" {
		return unset("group", "mean the default group, or in a listing every group")
	}
	return nil
}

// pathOf reads a derived key's path.
func (a *API) pathOf(given *string) (string, *refusal.Refusal) {
	if given == nil {
		return "", nil
	}
	if *given == "" {
		return "", unset("path", "use the parent key")
	}
	path := pb.Label(*given)
	if no := service.CheckPath(path); no != nil {
		return "", refusal.Invalid("path", "%s", no.Message)
	}
	if err := a.binding.CheckPath(path); err != nil {
		return "", refusal.Invalid("path", "%v", err)
	}
	return path, nil
}

const whyStamps = "The stamp names the parties that remember the ID, so that a rolled-back or forked cluster cannot sign it twice. " +
	"A gateway that has [jobs] in its configuration takes a name of your own as job."

// refuseID explains a bad ID. To sign under a bare name it offers a stamped ID,
// but never uses one itself: a retry would get another.
func (a *API) refuseID(op service.Op, id string, err error) *refusal.Refusal {
	switch {
	case id == "":
		return refusal.Invalid("request_id", "missing; a request ID is <stamp>.<name>")
	case errors.Is(err, ident.ErrNoStamp) && hasStrayStamp(id):
		return refusal.Invalid("request_id", "%q looks like an ID that was damaged on its way, as by quotes or a space before it; "+
			"send it exactly as it was made, since it may have been signed", refusal.Clip(id))
	case !errors.Is(err, ident.ErrNoStamp) || op != service.Sign:
		return refusal.Invalid("request_id", "%v", err)
	}
	if bad := ident.CheckNewName(id); bad != nil {
		return refusal.Invalid("request_id", "%v; also, %v", err, bad)
	}
	stamp := a.stamp()
	if stamp == "" {
		return refusal.Invalid("request_id", "%v. %s None is open now; get one later from /v1/stamp", err, whyStamps)
	}
	suggested := stamp + "." + id
	r := refusal.Invalid("request_id", "%v. %s Store this ID with your job and send it on every try: %s", err, whyStamps, suggested)
	r.Body.SuggestedRequestId = suggested
	return r
}

// approve sets a call's tags: the gateway's own, or those that the caller sent.
func approve(tags *ident.Tags, epoch *manifest.Manifest, who *admission.Caller, sent []byte, digest func(ident.ClusterID) ident.Digest) *refusal.Refusal {
	switch {
	case who.Tagger == nil && who.Key == nil:
		return refusal.New(service.Denied, "this coordinator holds no client key, so its token opens only stamp and status; use your own client key, or a gateway")
	case who.Tagger != nil && len(sent) != 0:
		return refusal.Invalid("tags", "omit them with a bearer token")
	case who.Tagger != nil:
		who.Tagger.For(epoch).Tags(digest(epoch.Cluster().ID), tags)
	default:
		return readTags(tags, epoch, "tags", sent)
	}
	return nil
}

func readTags(tags *ident.Tags, epoch *manifest.Manifest, field string, sent []byte) *refusal.Refusal {
	switch err := approval.ReadTags(tags, epoch, sent); {
	case errors.Is(err, approval.ErrEpoch):
		no := refusal.New(service.Retry, field+": "+err.Error())
		no.Body.Field = field
		return no
	case err != nil:
		return refusal.Invalid(field, "%v", err)
	}
	return nil
}
