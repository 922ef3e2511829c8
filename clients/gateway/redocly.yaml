# scripts/check-typescript holds the description of the gateway's routes to these rules. A warning fails.
extends: [recommended-strict]
telemetry: "off"
apis:
  gateway:
    root: src/main/resources/granary/gateway/openapi.json
