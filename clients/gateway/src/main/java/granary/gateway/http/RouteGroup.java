package granary.gateway.http;

import io.javalin.config.RoutesConfig;

/** A group of related HTTP routes. Each route must be described in {@code openapi.json}. */
public interface RouteGroup {
    /** Registers the routes. Every handler must be wrapped by {@link RequestAdmission#admit}. */
    void addTo(RoutesConfig routes, RequestAdmission admission);
}
