package preauth

import (
	"net"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

type failingListener struct {
	net.Listener
	errs []error
}

func (l *failingListener) Accept() (_ net.Conn, err error) {
	err, l.errs = l.errs[0], l.errs[1:]
	return nil, err
}

func TestAcceptOutlastsALackOfFileDescriptors(t *testing.T) {
	inner := &failingListener{errs: []error{os.NewSyscallError("accept4", syscall.EMFILE), net.ErrClosed}}
	_, err := NewListener(inner, MinBudgetBytes).Accept()
	require.ErrorIs(t, err, net.ErrClosed)
}
