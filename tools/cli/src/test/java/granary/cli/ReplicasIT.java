package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.GatewayCaller.Reply;
import granary.client.file.FileVerdict;
import granary.client.file.ReceiptFile;
import granary.protocol.genesis.NodeId;
import granary.protocol.transaction.TransactionId;
import granary.runtime.disk.Folders;
import granary.testkit.Slow;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A key has one answer through every gateway of its member, whatever becomes of their folders. */
@Slow(seconds = 70)
class ReplicasIT extends ReplicasFixture {
    private record Request(String path, String key, String body) {
        Reply to(GatewayCaller gateway) {
            return gateway.signed(path, key, body).join();
        }
    }

    @Test
    void racingReplicasReachADailyLimitAndNeverPassItEvenAfterARestore(@TempDir Path copies) throws IOException {
        long payer = fundedAccount();
        GatewayReplica restored = replicas.getLast();
        GatewayReplica.copy(member.dir().resolve("gateway"), copies.resolve("new"));
        List<Request> requests = IntStream.range(0, 200)
                .mapToObj(index -> switch (index % 4) {
                    case 0 -> new Request(BULK, "daily-" + index, bulk(3, _ -> transfer(payer, 95, "7")));
                    case 1 ->
                        new Request(
                                OPERATIONS,
                                "daily-" + index,
                                "{'operations': [{'type': 'transfer', 'from': %d, 'to': 95, 'amount': '7', 'asset': 'UNIT@0'}]}"
                                        .formatted(payer));
                    default -> new Request(TRANSFERS, "daily-" + index, transfer(payer, 95, "7"));
                })
                .toList();

        try (GatewayCaller one = replicas.getFirst().callerWith(dailyToken);
                GatewayCaller other = restored.callerWith(dailyToken)) {
            // Each replica gets every request, one of them from the far end, so they race for the limit and for keys.
            var racing = new ArrayList<CompletableFuture<Reply>>();
            for (int index = 0; index < requests.size(); index++) {
                Request early = requests.get(index);
                Request late = requests.reversed().get(index);
                racing.add(one.signed(early.path, early.key, early.body));
                racing.add(other.signed(late.path, late.key, late.body));
            }
            racing.stream()
                    .map(CompletableFuture::join)
                    .filter(reply -> reply.status() != 200)
                    .forEach(reply -> reply.problem("refused:over-limit"));
        }
        assertThat(gain(95)).isEqualTo(994);

        restored.restartWith(copies.resolve("new"), restored.dir().resolve("gateway"));
        try (GatewayCaller caller = restored.callerWith(dailyToken)) {
            assertThat(caller.getWithToken("/v1/token").ok().at("/daily/0/left").stringValue())
                    .isEqualTo("6");
            JsonNode refusal =
                    caller.signed(TRANSFERS, transfer(payer, 95, "7")).problem("refused:over-limit");
            assertThat(ReceiptFile.check(refusal.at("/result/receipt").toString(), verifier))
                    .isInstanceOf(FileVerdict.Genuine.class);
            caller.signed(TRANSFERS, transfer(payer, 95, "6")).ok();
        }
        assertThat(gain(95)).isEqualTo(1000);
        assertThat(member.run("gateway token show daily")
                        .done()
                        .at("/today/0/used")
                        .stringValue())
                .isEqualTo("1000");
    }

    @Test
    void aRestoredOrClonedOrEmptiedFolderGivesEveryFirstAnswerAndPaysNothingAgain(@TempDir Path copies)
            throws IOException {
        long payer = fundedAccount();
        long poor = fundedAccount();
        GatewayReplica first = replicas.getFirst();
        first.kill();
        GatewayReplica.copy(first.dir().resolve("gateway"), copies.resolve("before"));
        first.start();
        var chosen = TransactionId.at(System.currentTimeMillis(), new SplittableRandom(1));
        var late = TransactionId.at(System.currentTimeMillis() - 400_000, new SplittableRandom(2));
        String own = "{'from': %d, 'to': 11, 'amount': '4', 'id': '%s'}";
        List<Request> requests = List.of(
                new Request(TRANSFERS, "single", transfer(payer, 11, "500")),
                new Request(TRANSFERS, "poor", transfer(poor, 11, Long.toString(FUNDS + 1))),
                new Request(TRANSFERS, "id:" + chosen, own.formatted(payer, chosen)),
                new Request(TRANSFERS, "late", own.formatted(payer, late)),
                new Request(BULK, "bulk", bulk(3, place -> transfer(payer, 11, place == 1 ? "9000000" : "7"))),
                new Request(
                        OPERATIONS,
                        "define",
                        "{'operations': [{'type': 'define-asset', 'asset': 'EUR@3', 'currency': 'money', 'scale': 2, 'issuer': %d}]}"
                                .formatted(payer)));
        List<String> answers = answersOf(requests, first.caller());
        assertThat(answers.toString()).contains("settled", "refused:insufficient-funds", "expired");
        // None of these could be signed as it was, or would end as it did.
        gateway.signed(TRANSFERS, transfer(10, poor, "1")).ok();
        first.caller()
                .operate("{'type': 'rekey', 'account': %d, 'keys': ['%s']}".formatted(payer, keyOf(5000)))
                .ok();

        assertThat(answersOf(requests, replica(1))).as("a sibling").isEqualTo(answers);
        first.restartWith(copies.resolve("before"), first.dir().resolve("gateway"));
        assertThat(answersOf(requests, first.caller())).as("a restored folder").isEqualTo(answers);
        first.restartWith(copies.resolve("nothing"), first.cache());
        assertThat(answersOf(requests, first.caller())).as("an empty cache").isEqualTo(answers);
        replicas.get(2)
                .restartWith(copies.resolve("before/keys"), replicas.get(2).cache());
        assertThat(answersOf(requests, replica(2))).as("a sibling's old cache").isEqualTo(answers);

        JsonNode paid = requests.getFirst().to(replica(2)).ok();
        assertThat(ReceiptFile.check(paid.get("receipt").toString(), verifier)).isInstanceOf(FileVerdict.Genuine.class);
        replica(2).signed(TRANSFERS, "single", transfer(poor, 11, "500")).join().problem("key-reused");
        replica(2)
                .signed(TRANSFERS, "never used", transfer(payer, 11, "1"))
                .join()
                .problem("missing-signer");
        replica(2)
                .signed(TRANSFERS, "never used", transfer(poor, 11, "1"))
                .join()
                .ok();
        assertThat(gain(11)).isEqualTo(500 + 4 + 14 + 1);
    }

    @Test
    void accountsThatAreOpenedAtOnceThroughAllOfThemEachGetOneNumber() {
        String opening = "{'operations': [{'type': 'open-account', 'member': %d, 'asset': 'UNIT@0', 'keys': ['%s']}]}"
                .formatted(MEMBER, keyOf(7));
        int before = gateway.get("/v1/members/" + MEMBER).ok().get("accounts").intValue();

        List<CompletableFuture<Reply>> replies = IntStream.range(0, 64)
                .mapToObj(each -> replica(each % 3).signed(OPERATIONS, "open " + each / 2, opening))
                .toList();

        List<Long> numbers = replies.stream()
                .map(reply -> reply.join().ok().at("/accounts/0").longValue())
                .toList();
        assertThat(IntStream.range(0, 32))
                .allMatch(each -> numbers.get(2 * each).equals(numbers.get(2 * each + 1)));
        assertThat(numbers.stream().distinct()).hasSize(32);
        long height = replies.stream()
                .mapToLong(reply -> reply.join().ok().get("height").longValue())
                .max()
                .orElseThrow();
        assertThat(gateway.get("/v1/members/%d?floor=%d".formatted(MEMBER, height))
                        .ok()
                        .get("accounts")
                        .intValue())
                .isEqualTo(before + 32);
    }

    /** B2045. */
    @Test
    void openingsWithIdsOfTheirOwnEachGetANumberToo() {
        var random = new SplittableRandom(3);
        String opening =
                "{'id': '%s', 'operations': [{'type': 'open-account', 'member': %d, 'asset': 'UNIT@0', 'keys': ['%s']}]}";

        List<CompletableFuture<Reply>> replies = IntStream.range(0, 24)
                .mapToObj(each -> replica(each % 3)
                        .signed(
                                OPERATIONS,
                                "own " + each,
                                opening.formatted(
                                        TransactionId.at(System.currentTimeMillis(), random), MEMBER, keyOf(7))))
                .toList();

        assertThat(replies.stream()
                        .map(reply -> reply.join().ok().at("/accounts/0").longValue()))
                .doesNotHaveDuplicates();
    }

    /** B2221. The requests differ in size, so one's first numbers are another's last. */
    @Test
    void noneOfManyNumbersInOneRequestIsLostToAnotherGateway() {
        var random = new SplittableRandom(4);
        String opening =
                "{'type': 'open-account', 'member': %d, 'asset': 'UNIT@0', 'keys': ['%s']}".formatted(MEMBER, keyOf(7));

        List<CompletableFuture<Reply>> replies = IntStream.rangeClosed(1, 18)
                .mapToObj(count -> replica(count % 3)
                        .signed(
                                OPERATIONS + "?wait=120",
                                "many " + count,
                                "{'id': '%s', 'operations': %s}"
                                        .formatted(
                                                TransactionId.at(System.currentTimeMillis(), random),
                                                Collections.nCopies(count, opening))))
                .toList();

        assertThat(replies.stream()
                        .flatMap(reply -> reply.join().ok().get("accounts").valueStream()))
                .hasSize(18 * 19 / 2)
                .doesNotHaveDuplicates();
    }

    /** The second gateway has a key that the others lack, and its attempt is held up while they find their mistake. */
    @Test
    void aMistakeAtOneGatewayNeverHidesAPaymentThroughAnother() throws IOException {
        var holder = new Terminal(replicas.get(1).dir());
        holder.offline("key new extra").done();
        long payer = holder.run("account open --asset UNIT@0 --owner extra")
                .done()
                .at("/accounts/0")
                .longValue();
        gateway.signed(TRANSFERS, transfer(20, payer, "100")).ok();
        replicas.get(1).kill();
        replicas.get(1).start();
        List<NodeId> quorumBreakers = List.of(NodeId.ordering(0), NodeId.ordering(1));
        network.pause(quorumBreakers);
        try {
            List<CompletableFuture<Reply>> held = IntStream.range(0, 10)
                    .mapToObj(each ->
                            replica(1).signedUntilSent(TRANSFERS + "?wait=2", "held " + each, transfer(payer, 21, "1")))
                    .toList();
            assertThat(held).allMatch(reply -> reply.join().status() == 202);
            assertThat(IntStream.range(0, 10)
                            .mapToObj(each -> replica(0).signed(TRANSFERS, "held " + each, transfer(payer, 21, "1")))
                            .map(reply -> reply.join()
                                    .problem("missing-signer")
                                    .get("retry")
                                    .stringValue()))
                    .containsOnly("look-up");
        } finally {
            network.resume(quorumBreakers);
        }

        long settled = IntStream.range(0, 10)
                .filter(each -> replica(0).delete("/v1/keys/held%20" + each).status() != 200)
                .peek(each -> replica(0)
                        .signed(TRANSFERS, "held " + each, transfer(payer, 21, "1"))
                        .join()
                        .ok())
                .count();
        replica(1).signed(TRANSFERS, transfer(payer, 22, "1")).ok();
        assertThat(gain(21)).isEqualTo(settled);
    }

    @Test
    void aTokenThatIsRevokedAtOneEndsAtAllAndNoRestoreRevivesIt(@TempDir Path copies) throws IOException {
        GatewayReplica last = replicas.getLast();
        GatewayReplica.copy(last.dir().resolve("gateway/tokens"), copies.resolve("tokens"));
        assertThat(replicas).allMatch(each -> statusWithSpareToken(each) == 200);

        new Terminal(replicas.getFirst().dir())
                .run("gateway token revoke spare")
                .done();

        assertThat(replicas).allMatch(each -> statusWithSpareToken(each) == 401);
        last.kill();
        Folders.delete(last.cache());
        last.restartWith(copies.resolve("tokens"), last.dir().resolve("gateway/tokens"));
        assertThat(statusWithSpareToken(last)).isEqualTo(401);
    }

    private int statusWithSpareToken(GatewayReplica replica) {
        try (GatewayCaller caller = replica.callerWith(spareToken)) {
            return caller.getWithToken("/v1/accounts/1").status();
        }
    }

    private static List<String> answersOf(List<Request> requests, GatewayCaller gateway) {
        return requests.stream()
                .map(request -> request.to(gateway))
                .map(reply -> {
                    JsonNode json = reply.json().has("result") ? reply.json().get("result") : reply.json();
                    return reply.status() + (json.has("results") ? json.toString() : gist(json));
                })
                .toList();
    }
}
