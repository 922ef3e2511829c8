package granary.gateway.http;

import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.HandlerType;
import java.io.IOException;
import java.io.InputStream;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.regex.Pattern;

/** Who is let in, and how many at once. Listening on loopback is not enough: a browser will call it for any page. */
public final class Door {
    private static final Pattern ADDRESS = Pattern.compile("localhost|[0-9.]+|\\[[0-9a-f:.]+]");

    private final Token token;
    private final Set<String> names;
    private final Set<String> origins;
    private final Map<Lane, Semaphore> places = new EnumMap<>(Lane.class);

    /** Serves one request. */
    public interface Action {
        void serve(Call call) throws IOException, InterruptedException, TimeoutException;
    }

    /**
     * Lets in the gateway's own pages, and programs.
     *
     * @param names by which the gateway may be called, apart from addresses and {@code localhost}
     * @param origins of other sites whose pages may use the routes that sign nothing
     */
    public Door(Token token, Set<String> names, Set<String> origins) {
        this.token = token;
        this.names = names;
        this.origins = origins;
    }

    /** The query may hold these parameters, and no others. */
    public Handler admit(Lane lane, Action action, String... parameters) {
        Semaphore free = places.computeIfAbsent(lane, _ -> new Semaphore(lane.atOnce));
        return context -> {
            if (lane.signs) {
                requireSigningRights(context);
            }
            if (!free.tryAcquire()) {
                throw Problem.BUSY.because("at most " + lane.atOnce + " are served at once");
            }
            try {
                action.serve(new Call(context, lane.maxBodyBytes, List.of(parameters)));
                deliver(context);
            } finally {
                free.release();
            }
        };
    }

    public Map<Lane, Integer> freePlaces() {
        var free = new EnumMap<Lane, Integer>(Lane.class);
        places.forEach((lane, semaphore) -> free.put(lane, semaphore.availablePermits()));
        return free;
    }

    /** Comes before every request, also one for a file. */
    public void inspect(Context context) {
        context.header("X-Content-Type-Options", "nosniff").header("Cache-Control", "no-store");
        String name = host(context).replaceFirst(":[0-9]+$", "");
        // A page can point its own name at this address, and then counts as the same origin. Its name gives it away.
        if (!ADDRESS.matcher(name).matches() && !names.contains(name)) {
            throw Problem.WRONG_HOST.because("call it by its address, or add this name to 'names' in its settings");
        }
        if (isForeign(context)) {
            admitOrigin(context, String.valueOf(context.header("Origin")));
        } else if (isFetchedByAnotherSite(context)) {
            throw Problem.FOREIGN_ORIGIN.because("another site's page may link to the gateway, but not load from it");
        }
    }

    /** While the request still has its place, or callers that read slowly could pile up any number of answers. */
    private static void deliver(Context context) {
        InputStream answer = context.resultInputStream();
        try {
            if (answer != null) {
                answer.transferTo(context.res().getOutputStream());
            }
        } catch (IOException _) {
            context.result(new byte[0]);
        }
    }

    /** Authorization is never among the headers allowed, so no browser sends the token for another site's page. */
    private void admitOrigin(Context context, String origin) {
        if (!origins.contains(origin)) {
            throw Problem.FOREIGN_ORIGIN.because("add the page's origin to 'origins' in the gateway's settings");
        }
        context.header("Access-Control-Allow-Origin", origin)
                .header("Access-Control-Allow-Headers", "Content-Type, Last-Event-ID")
                .header("Access-Control-Expose-Headers", "Retry-After, Location");
        if (context.method().equals(HandlerType.OPTIONS)) {
            context.status(204).skipRemainingHandlers();
        }
    }

    private void requireSigningRights(Context context) {
        if (isForeign(context)) {
            throw Problem.FOREIGN_ORIGIN.because("nothing is signed for another site's page");
        }
        if (!token.isIn(context.header("Authorization"))) {
            throw Problem.NO_TOKEN.because(
                    "send 'Authorization: Bearer ' and the contents of the gateway's token file");
        }
    }

    private static boolean isForeign(Context context) {
        String origin = context.header("Origin");
        return origin != null && !origin.replaceFirst("^https?://", "").equals(host(context));
    }

    /** For an image or a frame, a browser sends no origin. The page cannot read the answer, but could fill a lane. */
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
