package httpapi

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

type deadlineRecorder struct {
	*httptest.ResponseRecorder
	writeDeadline time.Time
}

func (r *deadlineRecorder) SetWriteDeadline(deadline time.Time) error {
	r.writeDeadline = deadline
	return nil
}

func TestEvictionEndsTheConnectionOfAPost(t *testing.T) {
	for _, isResponding := range []bool{false, true} {
		recorder := &deadlineRecorder{ResponseRecorder: httptest.NewRecorder()}
		x := newExchange(recorder, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", strings.NewReader("{}")), "", newBudgets(tabletLimits))
		if isResponding {
			x.WriteHeader(http.StatusOK)
		}
		x.evict()
		_, _ = x.Write([]byte("line"))
		if isAborted := !recorder.writeDeadline.After(time.Now()); isAborted != isResponding {
			t.Errorf("with isResponding=%t, isAborted=%t", isResponding, isAborted)
		}
		if !isResponding && recorder.Header().Get("Connection") != "close" {
			t.Error("the response to an evicted request lacks Connection: close")
		}
	}
}
