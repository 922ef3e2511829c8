# Promised parcels
