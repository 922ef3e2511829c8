package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.GatewayCaller.Reply;
import granary.runtime.disk.Folders;
import granary.testkit.Slow;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Three gateways get the same keys and bulks at once, and some cancellations, while they are killed and lose their caches. */
@Slow(seconds = 70)
class ReplicasUnderFaultsIT extends ReplicasFixture {
    private static final long PAYEE = 16;
    private static final int CALLERS = 16;
    private static final int BULK_SIZE = 40;
    private static final int FAULTS = 9;

    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final AtomicInteger keys = new AtomicInteger();
    private final Queue<Agreed> agreed = new ConcurrentLinkedQueue<>();

    /** What every final answer for a key has said of each of its transfers. */
    private record Agreed(String key, List<String> outcomes) {}

    @Test
    void eachKeyPaysOnceAndAllItsFinalAnswersAgree(@TempDir Path copies)
            throws IOException, InterruptedException, ExecutionException {
        long payer = fundedAccount();
        long cursor = gateway.get("/v1/members/" + PAYEE).ok().get("entries").longValue();
        var ending = new AtomicBoolean();
        var callers = new ArrayList<Future<?>>();
        for (int caller = 0; caller < CALLERS; caller++) {
            callers.add(threads.submit(() -> {
                while (!ending.get()) {
                    race(keys.getAndIncrement(), payer);
                }
                return null;
            }));
        }
        try {
            for (int fault = 0; fault < FAULTS; fault++) {
                for (int wanted = agreed.size() + 2 * CALLERS;
                        agreed.size() < wanted && callers.stream().noneMatch(Future::isDone); ) {
                    LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
                }
                inflict(fault, copies.resolve("cache"));
            }
        } finally {
            ending.set(true);
        }
        for (Future<?> caller : callers) {
            caller.get();
        }

        Map<String, Long> counts = agreed.stream()
                .flatMap(key -> key.outcomes().stream())
                .collect(Collectors.groupingBy(outcome -> outcome.split(" ", -1)[0], Collectors.counting()));
        assertThat(counts).containsOnlyKeys("settled", "cancelled");
        assertThat(gain(PAYEE)).isEqualTo(counts.get("settled"));
        assertThat(paidSince(cursor))
                .containsExactlyInAnyOrderElementsOf(agreed.stream()
                        .flatMap(key -> key.outcomes().stream()
                                .filter(outcome -> outcome.startsWith("settled"))
                                .map(outcome -> key.key() + " " + outcome.split(" ", -1)[1]))
                        .toList());
    }

    /** A third of the faults are kills, a third delete the cache, and a third put back the oldest copy of one. */
    private void inflict(int fault, Path copy) throws IOException {
        GatewayReplica victim = replicas.get(fault % 3);
        victim.kill();
        if (fault == 0) {
            GatewayReplica.copy(victim.cache(), copy);
        }
        if (fault >= 3) {
            Folders.delete(victim.cache());
        }
        if (fault >= 6) {
            GatewayReplica.copy(copy, victim.cache());
        }
        victim.start();
    }

    private void race(int number, long payer) throws InterruptedException, ExecutionException {
        String key = "race-" + number;
        int size = number % 5 == 0 ? BULK_SIZE : 1;
        String order = "{'from': %d, 'to': %d, 'amount': '1', 'reference': '%s'}".formatted(payer, PAYEE, key);
        String body = size == 1 ? order : bulk(size, _ -> order);
        var answers = new ArrayList<Future<Reply>>();
        IntStream.range(0, 3)
                .forEach(first -> answers.add(threads.submit(() -> untilFinal(
                        first,
                        each -> each.signed(size == 1 ? TRANSFERS : BULK, key, body)
                                .join()))));
        if (number % 3 == 0) {
            Thread.sleep(new SplittableRandom(number).nextInt(2) * new SplittableRandom(-number).nextInt(400));
            answers.add(threads.submit(() -> untilFinal(number / 3, each -> each.delete("/v1/keys/" + key))));
        }
        List<String> outcomes = outcomesIn(answers.getFirst().get(), size);
        for (Future<Reply> answer : answers) {
            assertThat(outcomesIn(answer.get(), size)).as(key).isEqualTo(outcomes);
        }
        assertThat(outcomesIn(untilFinal(number, each -> each.getWithToken("/v1/keys/" + key)), size))
                .as("the look-up of " + key)
                .isEqualTo(outcomes);
        agreed.add(new Agreed(key, outcomes));
    }

    /** Tries the next gateway whenever the outcome is unknown, as a load balancer would. */
    private Reply untilFinal(int first, Function<GatewayCaller, Reply> request) throws InterruptedException {
        for (int index = first; ; index++) {
            try {
                Reply reply = request.apply(replica(index % 3));
                if (reply.status() != 202
                        && !reply.json().path("retry").asString("").equals("same")) {
                    return reply;
                }
            } catch (CompletionException e) {
                assertThat(e).hasCauseInstanceOf(IOException.class);
            }
            Thread.sleep(20);
        }
    }

    private static List<String> outcomesIn(Reply reply, int size) {
        JsonNode json = reply.json().has("result") ? reply.json().get("result") : reply.json();
        assertThat(json.has("outcome") || json.has("results")).as(reply.text()).isTrue();
        return IntStream.range(0, size)
                .mapToObj(place -> json.has("results") ? json.get("results").get(place) : json)
                .map(each -> "%s %s %s:%s"
                        .formatted(
                                each.get("outcome").asString(),
                                each.path("id").asString(""),
                                each.path("height"),
                                each.path("position")))
                .toList();
    }

    private List<String> paidSince(long start) {
        var paid = new ArrayList<String>();
        JsonNode page;
        long cursor = start;
        do {
            page = gateway.get("/v1/members/%d/entries?cursor=%d".formatted(PAYEE, cursor))
                    .ok();
            page.get("entries")
                    .forEach(entry -> paid.add(entry.get("reference").asString() + " "
                            + entry.get("id").asString()));
            cursor = page.get("next_cursor").longValue();
        } while (page.get("more").booleanValue());
        return paid;
    }
}
