# Configuration of a fieldcam gateway. docs/gateway.md describes every setting.
# A line that starts with "#" and no space shows a setting with its default.

# Required for the first start: the output of "fieldcam gateway add NAME".
enrolment_token:

# The DNS name in push URLs and callers' links, which all gateways share. The default is the host name.
#public_host:
# Who sees and records a caller's video, as the caller's page says. The default is public_host.
#agency:

# RTMPS, WHIP and callers' links need a certificate for public_host that phones trust.
#tls_certificate_file:
#tls_key_file:

# The only networks from which this gateway pulls RTSP, such as [10.20.0.0/16].
#pull_networks:

# "" closes a port.
#rtmps_listen: ":1936"
#rtmp_listen: ":1935"
#srt_listen: ":8890"
#https_listen: ":443"
#webrtc_listen: ":8189"
#metrics_listen:
# Behind NAT or a balancer, the IP addresses at which phones reach webrtc_listen on this host.
#webrtc_addresses:
# The base URL of https_listen, if a proxy changes it.
#public_url:

#state_directory: /var/lib/fieldcam-gateway
# The most that one camera spools. The default is most of the free space.
#spool_limit:
# Needed only if a private authority has signed the nodes' api.tls_certificate_file.
#cluster_authority_file:

#log:
#  level: info
#  format: text
