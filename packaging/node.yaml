# Configuration of a fieldcam node. docs/configuration.md describes every setting.
# A line that starts with "#" and no space shows a setting with its default.

# Required: the IP address or DNS name by which other nodes reach this one.
host:

# The node's name in the cluster. The default is the host name.
#name:

# The rack or building. The two copies of a recording go to different failure domains.
#failure_domain:

# A node that only votes takes no cameras, recordings or viewers.
#voter_only: false

#state_directory: /var/lib/fieldcam
#memory_mib: 4096

#storage:
#  # One directory for each disk. The default is "recordings" in state_directory.
#  data_directories:
#  repair_delay: 30s
#  repair_mib_per_s: 64
#  commit_interval: 500ms

# An S3-compatible store for footage. See docs/archive.md.
#archive:
#  endpoint:
#  bucket:
#  region: us-east-1
#  access_key_id:
#  # Set one of these two.
#  secret_access_key:
#  secret_access_key_file:
#  ca_file:
#  # With 0s, archived footage stays on the node until its space is needed.
#  local_retention: 0s
#  object_duration: 5m
#  deletion_delay: 24h

#api:
#  listen: ":8443"
#  # The URL that browsers use. The default is https://HOST:8443.
#  public_url:
#  # Without these, the cluster's own authority signs the certificate.
#  tls_certificate_file:
#  tls_key_file:
#  plain_http: false
#  session_lifetime: 16h
#  # The addresses or networks of reverse proxies, whose X-Forwarded-For header names the client.
#  trusted_proxies:

#ingest:
#  listen: ":7400"
#  # The address that cameras send to. The default is HOST:7400.
#  advertise:
#  # Further addresses of the same port, such as an IPv6 one.
#  additional_addresses:
#  # Cameras fall back to TLS on the API's port. These give them a port, such as ":443", or a URL of their own.
#  tls_listen:
#  tls_url:
#  reorder_budget_mib: 0

#cluster:
#  listen: ":7401"
#  advertise:
#  join_token:
#  join_addresses:

#mesh:
#  listen: ":7402"
#  advertise:

#oidc:
#  issuer:
#  client_id:
#  client_secret:
#  groups_claim: groups
#  check_interval: 5m
#  roles:

#map:
#  tile_url:
#  geocoder_url:
#  attribution:

#rtsp:
#  listen:
#  tls_listen:

#whep:
#  listen:
#  public_addresses:

#log:
#  level: info
#  format: text
