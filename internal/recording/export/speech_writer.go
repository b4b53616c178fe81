package export

import (
	"example.com/fieldcam/internal/media"
)

// Talk describes a file with what a unit played of one talk. Such a file has media.TrackEvent, because the verifiers of earlier
// releases refuse a manifest with a track that they do not know.
type Talk struct {
	// ID is that of the audit log's events talk.start and talk.end.
	ID      string `json:"id"`
	Speaker string `json:"speaker"`
}

// speechWriter writes each talk to an MP4 file, in which a packet is at the time at which the agent played it.
type speechWriter struct {
	camera *cameraWriter
	talk   media.TalkID
	// file and movie are nil while no file is open.
	file  *fileWriter
	movie *movieWriter
}

// addFrame takes the frames of media.TrackSpeech in sequence order.
func (w *speechWriter) addFrame(frame *media.Frame) error {
	record, err := media.ParseSpeechRecord(frame.Payload)
	if err != nil {
		w.camera.addGap(Gap{media.TimeRange{Start: frame.CaptureTime, End: frame.CaptureTime.Add(media.MaxSpeechRecordDuration)}, StateUndecodable, media.TrackEvent})
		return nil
	}
	for _, packet := range record.Packets {
		audio := *frame
		audio.CaptureTime = frame.CaptureTime.Add(packet.Offset())
		if !w.camera.times.Overlaps(media.TimeRange{Start: audio.CaptureTime, End: audio.CaptureTime.Add(packet.Duration())}) {
			continue
		}
		audio.Payload = media.AudioPacket{Codec: media.CodecOpus, ChannelCount: 1, SampleRate: media.SpeechSampleRate, Data: packet.Data}.Append(nil)
		if err := w.writePacket(&record, &audio); err != nil {
			return err
		}
	}
	return nil
}

func (w *speechWriter) writePacket(record *media.SpeechRecord, audio *media.Frame) (err error) {
	// A step of the agent's clock divides a talk.
	if w.file == nil || record.Talk != w.talk || audio.CaptureTime.Sub(w.file.LastCaptureTime) > media.MaxTalkDuration ||
		w.file.LastCaptureTime.Sub(audio.CaptureTime) > maxBackwardStep/2 || w.file.FrameCount == maxFileFrames {
		if err := w.finishFile(); err != nil {
			return err
		}
		entry := File{Track: media.TrackSpeech, FirstCaptureTime: audio.CaptureTime, Talk: &Talk{record.Talk.String(), record.Speaker}}
		if w.file, err = w.camera.createFile(entry); err != nil {
			return err
		}
		w.talk, w.movie = record.Talk, newMovieWriter(w.file, audio)
	}
	w.file.addFrame(audio)
	isWritten, err := w.movie.writeAudio(audio)
	if isWritten {
		w.file.AudioFrameCount++
	} else {
		w.file.InvalidAudioFrameCount++
	}
	return err
}

func (w *speechWriter) finishFile() error {
	if w.file == nil {
		return nil
	}
	err := w.movie.finish()
	w.file.Track = media.TrackEvent
	w.camera.addFile(w.file)
	w.file, w.movie = nil, nil
	return err
}
