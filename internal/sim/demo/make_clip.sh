#!/bin/sh
# Renders the clip with its low-rate stream and sound:
# a 12 s seamless loop of a drive along a street, ray-cast by ffmpeg's geq filter.
# geq variables: 0 and 1 are the ray's slopes, 2 its depth, 3 the position along the street, 4 the
# building's index, 5 the height or the lateral offset of the hit, 6 the color, 7 the haze.
set -eu
cd "$(dirname "$0")"

# Arguments, for one color channel: phase of the wall color, sky, haze, window, center line.
build_channel() {
	wall="if(lt(mod(ld(3),18),0.7),45,if(gt(mod(ld(3),3),1.5)*between(mod(ld(5),3.2),1.1,2.6),$4,135+48*sin(ld(4)*2.4+$1)))*(1-0.22*gt(ld(0),0))"
	ground="if(gt(ld(5),6),165-22*lt(mod(ld(3),3),0.2),if(between(ld(5),5.3,5.45),225,if(lt(ld(5),0.09)*lt(mod(ld(3),9),4),$5,70+3*sin(ld(3)*PI/3))))"
	printf '%s' "st(0,(X-W/2)/H+0.1*sin(T*PI/6));st(1,(Y+0.5)/H-0.55+0.002*sin(T*PI*3));" \
		"st(2,if(gt(ld(0),0),7,11)/(abs(ld(0))+0.0001));st(3,ld(2)+12*T);st(4,mod(floor(ld(3)/18)+3*gt(ld(0),0),8));st(5,1.5-ld(1)*ld(2));" \
		"st(6,if(lt(ld(5),0),st(2,1.5/ld(1));st(3,ld(2)+12*T);st(5,abs(ld(0)*ld(2)+2));$ground," \
		"if(lt(ld(5),6.6+3.2*mod(ld(4)*3,4)),$wall,st(2,45/(0.02-ld(1)*2));$2)));" \
		"st(7,1-exp(-ld(2)/130));ld(6)*(1-ld(7))+$3*ld(7)"
}

ffmpeg -loglevel error -y -f lavfi -i "color=size=640x360:rate=30:duration=12,format=gbrp" \
	-vf "geq=r='$(build_channel 0 60 205 40 235)':g='$(build_channel 0.4 125 218 62 195)':b='$(build_channel 0.75 215 230 88 60)',gblur=sigma=0.6,format=yuv420p" \
	-c:v libx264 -preset veryslow -profile:v baseline -b:v 500k -maxrate 600k -bufsize 600k \
	-x264-params keyint=60:scenecut=0:aud=1:ref=2 -f h264 clip.h264

ffmpeg -loglevel error -y -framerate 30 -i clip.h264 -vf fps=15,scale=320:180 \
	-c:v libx264 -preset veryslow -profile:v baseline -b:v 90k -maxrate 110k -bufsize 110k \
	-x264-params keyint=30:scenecut=0:aud=1:ref=2 -f h264 clip_low.h264

# A distant siren over an engine's hum. 16 s is a whole number of AAC frames and of both periods.
ffmpeg -loglevel error -y -f lavfi -i "aevalsrc=0.05*sin(2*PI*900*t-1200*cos(PI*t/2))+0.04*sin(2*PI*80*t):s=16000:d=16" \
	-c:a aac -b:a 24k clip.aac
