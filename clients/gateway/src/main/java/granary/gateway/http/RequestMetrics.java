package granary.gateway.http;

import granary.runtime.metrics.Exposition;
import granary.runtime.monitor.MetricsRegistry;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/**
 * The Prometheus metrics of requests, and of the outcomes reported to callers. No caller can choose a label's value.
 */
final class RequestMetrics {
    private static final long[] BUCKET_MILLIS = {5, 10, 25, 50, 100, 250, 500, 1000, 2500, 5000, 10_000, 30_000};

    private record Series(String caller, String requestClass, int status, String result) {}

    private final Map<Series, LongAdder> requests = new ConcurrentHashMap<>();
    private final MetricsRegistry metrics = new MetricsRegistry();

    RequestMetrics() {
        // A counter that first appears above zero has no increase that an alert could see.
        List.of("settled", "refused", "expired", "unknown").forEach(outcome -> metrics.count(outcome, 0));
    }

    void request(RequestLogContext notes, int status) {
        String requestClass = notes.requestClass().map(RequestClass::toString).orElse("none");
        requests.computeIfAbsent(
                        new Series(notes.caller().name(), requestClass, status, notes.result()), _ -> new LongAdder())
                .increment();
    }

    void served(RequestClass requestClass, long millis) {
        metrics.time(requestClass.toString(), millis);
    }

    /** The word is an answer's or a key's, such as {@code refused:conflict}. */
    void outcome(String word) {
        String outcome = switch (word) {
            case "settled", "expired", "unknown" -> word;
            case "cancelled" -> "expired";
            default -> "refused";
        };
        metrics.count(outcome, 1);
    }

    void addTo(Exposition page) {
        page.counter(
                "granary_gateway_requests_total",
                "Requests that have ended. The result is ok, unknown or an error's code.");
        requests.forEach((series, count) -> page.sample(
                count.sum(),
                "caller",
                series.caller(),
                "lane",
                series.requestClass(),
                "status",
                Integer.toString(series.status()),
                "result",
                series.result()));
        page.histogram(
                "granary_gateway_request_seconds",
                "How long requests took that were given a place.",
                "lane",
                BUCKET_MILLIS,
                metrics.times(BUCKET_MILLIS));
        page.counter(
                "granary_gateway_outcomes_total", "Outcomes told to callers who sent transactions, retries included.");
        metrics.counters().forEach((outcome, count) -> page.sample(count, "outcome", outcome));
    }
}
