package api

import (
	"errors"
	"iter"
	"slices"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/auth"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording"
)

const (
	openShareAction   = "share.open"
	refuseShareAction = "share.refuse"
)

// errLinkUnconfirmed makes a link fail closed: the other nodes may have revoked it without this one.
var errLinkUnconfirmed = apierror.Errorf(apierror.Unavailable, "this server cannot confirm at the moment that the link is still valid")

// checkLinkConfirmation runs every accessCheckInterval.
func (s *Server) checkLinkConfirmation() {
	if s.lacksQuorum() {
		s.checksWithoutQuorum.Add(1)
	} else {
		s.checksWithoutQuorum.Store(0)
	}
}

// canConfirmLinks passes over a single check without a quorum, which a stall of this node causes.
func (s *Server) canConfirmLinks() bool { return s.checksWithoutQuorum.Load() < 2 }

// qualifyLinkRefusal keeps a node that may lack a new link from refusing it for good.
func (s *Server) qualifyLinkRefusal(err error) error {
	if errors.Is(err, auth.ErrUnknownLink) && s.lacksQuorum() {
		return errLinkUnconfirmed
	}
	return err
}

func (s *Server) openShareLink(c *call, request client.GuestSignIn) (client.GuestSession, error) {
	if !s.canConfirmLinks() {
		return client.GuestSession{}, errLinkUnconfirmed
	}
	session, err := s.auth.OpenShareLink(c.ctx, request.Secret, request.Passcode, c.source)
	action, detail := openShareAction, ""
	if err != nil {
		action, detail = refuseShareAction, ": "+err.Error()
	}
	// The page asks for a passcode only after the first refusal, and a limited attempt was not checked.
	if link := session.Link; link != nil && !errors.Is(err, auth.ErrPasscodeRequired) && !apierror.HasCode(err, apierror.RateLimited) {
		for _, id := range link.Cameras {
			event := c.newEvent(action, s.Fleet.GetCamera(id), "link "+link.ID+" of "+link.FormatCreator()+detail)
			event.Actor = session.Name
			s.Audit.Record(event)
		}
	}
	if err != nil {
		return client.GuestSession{}, s.qualifyLinkRefusal(err)
	}
	return s.describeGuestSession(session), nil
}

func (s *Server) getGuestSession(c *call) (client.GuestSession, error) {
	if c.principal.Link == nil {
		return client.GuestSession{}, apierror.Errorf(apierror.Invalid, "%s is an account, not the holder of a share link", c.principal.Name)
	}
	return s.describeGuestSession(auth.Session{Principal: c.principal}), nil
}

func (s *Server) describeGuestSession(session auth.Session) client.GuestSession {
	terms := describeShareTerms(session.Link)
	terms.Cameras = slices.DeleteFunc(slices.Clone(terms.Cameras), func(id media.CameraID) bool { return s.checkCameraAccess(session.Principal, id) != nil })
	return client.GuestSession{ShareTerms: terms, Token: session.Token, Time: s.getClusterTime(), Addresses: s.Nodes.ListViewerAddresses()}
}

func (c *call) requireLiveAccess() error {
	if link := c.principal.Link; link != nil && link.OmitsLive {
		return apierror.Errorf(apierror.Forbidden, "this link shows no live video")
	}
	return nil
}

// limitReplay returns the part of a replay request that the caller may have.
func (c *call) limitReplay(period media.TimeRange, series []media.Series) (media.TimeRange, []media.Series, error) {
	link := c.principal.Link
	if link == nil {
		return period, series, nil
	}
	if !period.Overlaps(link.Period) {
		return period, nil, apierror.Errorf(apierror.Forbidden, "this link shows no recording from %s", formatPeriod(period))
	}
	series = slices.DeleteFunc(series, func(series media.Series) bool { return !isSharedTrack(link, series.FirstTrack()) })
	if len(series) == 0 {
		return period, nil, apierror.Errorf(apierror.Forbidden, "this link shows none of the requested tracks")
	}
	return media.TimeRange{Start: max(period.Start, link.Period.Start), End: min(period.End, link.Period.End)}, series, nil
}

// filterReplay applies a guestFilter to items if the caller is a guest. A replay has whole GOPs, which extend beyond its period.
func (c *call) filterReplay(items iter.Seq2[recording.Item, error]) iter.Seq2[recording.Item, error] {
	link := c.principal.Link
	if link == nil {
		return items
	}
	return func(yield func(recording.Item, error) bool) {
		filter := newGuestFilter(link, link.Period)
		for item, err := range items {
			if (err != nil || item.Gap != nil || filter.admitFrame(&item.Frame)) && !yield(item, err) {
				return
			}
		}
	}
}

// isSharedTrack names the tracks that a link can show, so that a track of a later version is withheld.
func isSharedTrack(link *auth.ShareLink, track media.Track) bool {
	return track.IsVideo() || track == media.TrackAudio && link.HasAudio
}

// guestFilter selects what a guest gets of one camera's frames, which it must see in the order of each series.
type guestFilter struct {
	link   *auth.ShareLink
	period media.TimeRange
	// isEntered says that a series has had a keyframe, and no frame outside period since.
	isEntered [media.SeriesCount]bool
}

func newGuestFilter(link *auth.ShareLink, period media.TimeRange) *guestFilter {
	return &guestFilter{link: link, period: period}
}

// admitFrame reports whether the guest gets frame. A position passes without its payload, because a jump in the main
// series would tell the player that a picture is missing.
func (f *guestFilter) admitFrame(frame *media.Frame) bool {
	isEntered := &f.isEntered[frame.Track.Series()]
	if frame.Track == media.TrackPosition {
		frame.ReleasePayload()
		return *isEntered
	}
	if !isSharedTrack(f.link, frame.Track) {
		return false
	}
	shownAt := frame.CaptureTime.Add(frame.PresentationOffset)
	*isEntered = (*isEntered || frame.IsKeyframe()) && f.period.Start <= shownAt && shownAt < f.period.End
	return *isEntered
}
