package granary.gateway.http;

import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Checks a request's Host and Origin headers against DNS rebinding and cross-site requests, and implements CORS.
 * Listening on loopback is not enough, because a browser will call the gateway for any page.
 *
 * @param names the host names by which the gateway may be called, apart from addresses and {@code localhost}
 * @param origins the origins of other sites whose pages may use the routes that sign nothing
 */
public record OriginPolicy(Set<String> names, Set<String> origins) {
    private static final Pattern ADDRESS = Pattern.compile("localhost|[0-9.]+|\\[[0-9a-f:.]+]");

    private static final Pattern PORT = Pattern.compile(":[0-9]+$");

    /** Runs before every request, including one for a static file. */
    void inspect(Context context) {
        context.header("X-Content-Type-Options", "nosniff").header("Cache-Control", "no-store");
        String name = PORT.matcher(host(context)).replaceFirst("");
        // In DNS rebinding, a page points its own name at this address and counts as the same origin. The Host header
        // still has that name. A browser always sends one, but a load balancer's probe in HTTP/1.0 may not.
        if (context.header("Host") != null && !ADDRESS.matcher(name).matches() && !names.contains(name)) {
            throw Problem.WRONG_HOST.because("call it by its address, or add this name to 'names' in its settings");
        }
        if (isForeign(context)) {
            admitOrigin(context, String.valueOf(context.header("Origin")));
        } else if (isFetchedByAnotherSite(context)) {
            throw Problem.FOREIGN_ORIGIN.because("another site's page may link to the gateway, but not load from it");
        }
    }

    private void admitOrigin(Context context, String origin) {
        if (!origins.contains(origin)) {
            throw Problem.FOREIGN_ORIGIN.because("add the page's origin to 'origins' in the gateway's settings");
        }
        context.header("Access-Control-Allow-Origin", origin)
                .header("Access-Control-Allow-Headers", "Authorization, Content-Type, Last-Event-ID")
                .header("Access-Control-Expose-Headers", "Retry-After, Location, Link");
        if (context.method().equals(HandlerType.OPTIONS)) {
            context.status(204).skipRemainingHandlers();
        }
    }

    /** A browser asks in this way whether a page may send its token, and so cannot show the token yet. */
    boolean isAllowedPreflight(Context context) {
        return context.method().equals(HandlerType.OPTIONS)
                && isForeign(context)
                && origins.contains(String.valueOf(context.header("Origin")));
    }

    static boolean isForeign(Context context) {
        String origin = context.header("Origin");
        return origin != null && !origin.replaceFirst("^https?://", "").equals(host(context));
    }

    /**
     * A browser sends no Origin for an image or a frame. The page cannot read the answer, but could use up the places
     * of a request class.
     */
    private static boolean isFetchedByAnotherSite(Context context) {
        String site = context.header("Sec-Fetch-Site");
        return context.header("Origin") == null
                && ("cross-site".equals(site) || "same-site".equals(site))
                && !"document".equals(context.header("Sec-Fetch-Dest"));
    }

    private static String host(Context context) {
        return Objects.requireNonNullElse(context.header("Host"), "").toLowerCase(Locale.ROOT);
    }
}
