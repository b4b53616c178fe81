package api

import (
	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/basemap"
)

func (s *Server) getMapSettings(*call) (client.MapSettings, error) {
	settings := s.Settings.Map
	return client.MapSettings{
		HasTiles:    settings.TileURL != "",
		HasGeocoder: settings.GeocoderURL != "",
		Attribution: settings.Attribution,
	}, nil
}

func (s *Server) serveMapTile(c *call) error {
	c.query.requireParameters("z", "x", "y")
	zoom := c.query.readInteger("z", basemap.MaxZoom)
	if c.query.err != nil {
		return c.query.err
	}
	x, y := c.query.readInteger("x", 1<<zoom-1), c.query.readInteger("y", 1<<zoom-1)
	if c.query.err != nil {
		return c.query.err
	}
	image, err := s.basemap.FetchTile(c.ctx, zoom, x, y)
	if err != nil {
		return err
	}
	c.response.Header().Set("Cache-Control", "private, max-age=86400")
	_, err = c.response.Write(image)
	return err
}

func (s *Server) searchPlaces(c *call) (client.PlaceList, error) {
	c.query.requireParameters("address")
	address := c.query.readString("address")
	if c.query.err != nil {
		return client.PlaceList{}, c.query.err
	}
	places, err := s.basemap.SearchPlaces(c.ctx, address)
	return client.PlaceList{Places: places}, err
}
