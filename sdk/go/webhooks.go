package tollgate

import (
	"context"
	"errors"
	"fmt"
	"net/http"
)

// Webhook is a URL that is told of an owner's payments. Its calls need a token that was issued for the owner, or an admin's.
type Webhook struct {
	ID, URL string
	// Secret signs the deliveries. Only [Index.SetWebhook] gives it.
	Secret string
	// Trouble says why the latest deliveries have failed, if they have.
	Trouble string
}

// SetWebhook has the owner's later payments sent to the URL. If the secret is empty, a new one is made.
func (x *Index) SetWebhook(ctx context.Context, owner Owner, url, secret string) (hook Webhook, err error) {
	body := struct {
		URL    string `json:"url"`
		Secret string `json:"secret,omitempty"`
	}{url, secret}
	err = x.changeWebhooks(ctx, owner, http.MethodPost, "", body, &hook)
	if err == nil && hook.Secret == "" {
		err = errMisfit
	}
	return hook, err
}

// Webhooks lists the owner's webhooks.
func (x *Index) Webhooks(ctx context.Context, owner Owner) ([]Webhook, error) {
	var reply struct{ Webhooks []Webhook }
	err := x.questions.get(ctx, ownerPath(owner, "webhooks"), &reply)
	if err == nil && reply.Webhooks == nil {
		err = errMisfit
	}
	return reply.Webhooks, err
}

// DeleteWebhook removes a webhook, with all that it has yet to be sent. It succeeds if the webhook is gone already.
func (x *Index) DeleteWebhook(ctx context.Context, owner Owner, id string) error {
	if err := fromHex(make([]byte, 16), []byte(id), "a webhook's ID"); err != nil {
		return err
	}
	err := x.changeWebhooks(ctx, owner, http.MethodDelete, "/"+id, nil, nil)
	if refusal, ok := errors.AsType[*APIError](err); ok && refusal.Code == "no_such_webhook" {
		return nil
	}
	return err
}

// changeWebhooks names the revision that the request follows, so a copy of it that comes late undoes nothing.
func (x *Index) changeWebhooks(ctx context.Context, owner Owner, method, rest string, body, reply any) error {
	path := ownerPath(owner, "webhooks")
	return x.questions.persist(ctx, func(send sender) error {
		var list struct{ Revision uint64 }
		if err := send(http.MethodGet, path, nil, &list); err != nil {
			return err
		}
		return send(method, fmt.Sprintf("%s%s?revision=%d", path, rest, list.Revision), body, reply)
	})
}
