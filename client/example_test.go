package client_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
)

// cluster is the result of client.New, as in its example.
var cluster *client.Client

// ca.pem is the output of "fieldcam cluster ca", and the token that of "fieldcam token create".
func ExampleNew() {
	rootPEM, err := os.ReadFile("ca.pem")
	if err != nil {
		log.Fatal(err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(rootPEM) {
		log.Fatal("ca.pem has no certificate")
	}
	cluster, err = client.New(client.Config{
		Addresses: []string{"https://a.example:8443", "https://b.example:8443"},
		Token:     os.Getenv("FIELDCAM_TOKEN"),
		TLS:       &tls.Config{RootCAs: roots},
	})
	if err != nil {
		log.Fatal(err)
	}
	defer cluster.Close()
}

func ExampleClient_ListCameras() {
	list, err := cluster.ListCameras(context.Background(), client.CameraFilter{Group: "patrol", SilentFor: 24 * time.Hour})
	if err != nil {
		log.Fatal(err)
	}
	for _, camera := range list.Cameras {
		fmt.Println(camera.ID, camera.Name, camera.State)
	}
}

func ExampleClient_NewViewer() {
	viewer := cluster.NewViewer(client.ViewerConfig{Tracks: []client.Track{client.TrackLowVideo}})
	defer viewer.Close()
	viewer.Subscribe(4, func(frame *client.LiveFrame) {
		// Decode every video frame, and show only these. The payload is valid until the function returns.
		if frame.IsDisplayed {
			fmt.Println(frame.Track, len(frame.Payload), "bytes, age at most", time.Since(frame.EarliestCapture), "due in", frame.PlayoutDelay)
		}
	})
	time.Sleep(time.Minute)
}

func ExampleClient_AddEvent() {
	alert := client.NewEvent{Kind: client.EventAlert, Text: "Shots fired", IdempotencyKey: "call 27-00431"}
	event, err := cluster.AddEvent(context.Background(), 4, alert)
	switch {
	case apierror.HasCode(err, apierror.NotFound):
		fmt.Println("camera 4 is not in the token's groups")
	case err != nil:
		log.Fatal(err)
	default:
		fmt.Println("raised alert", event.ID)
	}
}

func ExampleClient_FollowAlerts() {
	// An event's ID is unique only for its camera.
	type alertKey struct {
		camera  client.CameraID
		eventID string
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Hour)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(client.AlertHeartbeatInterval) {
		openAlerts := map[alertKey]client.Event{} // Each stream starts with all unacknowledged alerts.
		for update, err := range cluster.FollowAlerts(ctx) {
			if err != nil {
				log.Print("alert stream ended: ", err)
				break
			}
			for _, alert := range update.Opened {
				openAlerts[alertKey{alert.Camera, alert.ID}] = alert
			}
			for _, alert := range update.Closed {
				delete(openAlerts, alertKey{alert.Camera, alert.ID})
			}
			fmt.Println(len(openAlerts), "open alerts")
		}
	}
}

// This holds and exports the last hour of every camera that came within 300 m of a point.
func ExampleClient_Export() {
	ctx := context.Background()
	period := client.NewTimeRange(time.Now().Add(-time.Hour), time.Now())
	nearby, err := cluster.FindCamerasNear(ctx, 39.82, -98.58, 300, period)
	if err != nil {
		log.Fatal(err)
	}
	var cameras []client.CameraID
	for _, feature := range nearby.Features {
		cameras = append(cameras, feature.Properties.Camera)
	}
	if _, err := cluster.AddHold(ctx, client.NewHold{CaseNumber: "27-00431", Cameras: cameras, TimeRange: period}); err != nil {
		log.Fatal(err)
	}

	file, err := os.Create("incident.zip")
	if err != nil {
		log.Fatal(err)
	}
	download, err := cluster.Export(ctx, client.ExportRequest{CaseNumber: "27-00431", Cameras: cameras, Period: period})
	if err != nil {
		log.Fatal(err)
	}
	_, err = io.Copy(file, download)
	if err := errors.Join(err, download.Close(), file.Close()); err != nil {
		log.Fatal("incident.zip is incomplete: ", err)
	}
}
