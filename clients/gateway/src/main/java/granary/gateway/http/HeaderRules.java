package granary.gateway.http;

import io.javalin.http.Context;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.util.Fields;
import org.eclipse.jetty.util.UrlEncoded;

/** Makes a request's head mean the same to the gateway as to its caller, and to any proxy between them. */
public final class HeaderRules {
    /** The server would take the first of several, and a proxy may take the last. */
    private static final List<String> SINGLE =
            List.of("Authorization", "Origin", "Last-Event-ID", "Sec-Fetch-Site", "Sec-Fetch-Dest");

    private HeaderRules() {}

    /** Jetty would put a connection's earlier header in place of one that differs only in case, as tokens may. Its cache also takes 100 kB for each connection. */
    public static void applyTo(HttpConfiguration http) {
        http.setHeaderCacheCaseSensitive(true);
        http.setHeaderCacheSize(0);
    }

    /** Javalin decodes the query in the body's charset, and drops every parameter if it does not know that one. */
    static Fields queryOf(Context context) {
        var query = new Fields(true);
        try {
            UrlEncoded.decodeUtf8To(Objects.requireNonNullElse(context.queryString(), ""), query);
        } catch (IllegalArgumentException _) {
            throw Problem.BAD_REQUEST.because("the query is not percent-encoded UTF-8");
        }
        return query;
    }

    static void inspect(Context context) {
        for (String name : SINGLE) {
            if (Collections.list(context.req().getHeaders(name)).size() > 1) {
                throw Problem.BAD_REQUEST.because("the header " + name + " is repeated");
            }
        }
        // Javalin obeys this header, so that a GET could pay.
        if (context.header("X-HTTP-Method-Override") != null) {
            throw Problem.BAD_REQUEST.because("send the method itself, and no X-HTTP-Method-Override");
        }
    }
}
