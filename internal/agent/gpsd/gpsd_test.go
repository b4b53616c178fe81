package gpsd

import (
	"bufio"
	"context"
	"fmt"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

const reportFormat = `{"class":"TPV","device":"/dev/ttyACM0","mode":3,"time":"2027-01-08T03:00:%06.3fZ","lat":47.61,"lon":-122.33,"track":360.0,"speed":12.5}` + "\r\n"

func TestWatchThinsFixesAndReconnects(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		for second := 0.0; ; second++ {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			command, _ := bufio.NewReader(connection).ReadString('\n')
			assert.Equal(t, watchCommand, command)
			fmt.Fprint(connection, `{"class":"VERSION"}`+"\r\n"+`{"class":"TPV","mode":1,"time":"2027-01-08T02:00:00Z"}`+"\r\nnot JSON\r\n")
			fmt.Fprintf(connection, reportFormat+reportFormat, second, second+0.1)
			connection.Close()
		}
	}()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var fixes []Fix
	Watch(ctx, listener.Addr().String(), slog.New(slog.DiscardHandler), func(fix Fix) {
		if fixes = append(fixes, fix); len(fixes) == 2 {
			cancel()
		}
	})
	position, first := media.Position{Latitude: 47.61, Longitude: -122.33, Speed: 12.5}, time.Date(2027, 1, 8, 3, 0, 0, 0, time.UTC)
	assert.Equal(t, []Fix{{position, first}, {position, first.Add(time.Second)}}, fixes)
}

func TestOnlyPositionsMeasuredFromSatellitesAreFixes(t *testing.T) {
	for status, expected := range []bool{true, true, true, true, true, 5: false, 6: true, 7: false, 8: false, 9: true} {
		_, isFix := parseFix(fmt.Appendf(nil, `{"class":"TPV","mode":3,"status":%d,"time":"2027-01-08T03:00:00Z","lat":47,"lon":-122}`, status))
		assert.Equal(t, expected, isFix, "status %d", status)
	}
}

func FuzzParseFix(f *testing.F) {
	f.Add(fmt.Appendf(nil, reportFormat, 1.0))
	f.Add([]byte(`{"class":"TPV","mode":3,"time":"2027-01-08T02:00:00Z"}`))
	f.Fuzz(func(t *testing.T, line []byte) {
		if fix, ok := parseFix(line); ok {
			_, err := media.ParsePosition(fix.Append(nil))
			require.NoError(t, err)
		}
	})
}

func TestWatchDropsAFixThatWaitedInTheConnection(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	fixes := make(chan Fix, 3)
	go Watch(t.Context(), listener.Addr().String(), slog.New(slog.DiscardHandler), func(fix Fix) { fixes <- fix })
	connection, err := listener.Accept()
	require.NoError(t, err)
	defer connection.Close()
	fmt.Fprintf(connection, reportFormat, 0.0)
	first := <-fixes
	time.Sleep(time.Second + maxFixDelay + 100*time.Millisecond)
	fmt.Fprintf(connection, reportFormat+reportFormat, 1.0, 59.0)
	require.Equal(t, 59*time.Second, (<-fixes).Time.Sub(first.Time))
}
