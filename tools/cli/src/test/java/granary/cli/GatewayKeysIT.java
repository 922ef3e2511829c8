package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.GatewayCaller.Reply;
import granary.cli.terminal.ExitCode;
import granary.client.answer.Answer;
import granary.client.file.FileVerdict;
import granary.client.file.ReceiptFile;
import granary.client.keys.KeyedNote;
import granary.client.keys.PaymentKeys;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.NodeId;
import granary.protocol.keys.Claim;
import granary.protocol.keys.KeyLog;
import granary.protocol.keys.PaymentKey;
import granary.protocol.transaction.Authorisation;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.testkit.Slow;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Asking about a key, cancelling it, and giving it a deadline. Each test has accounts of its own. */
@Slow
class GatewayKeysIT extends GatewayFixture {
    private static final String KEYS = "/v1/keys/";

    @Test
    void aLookUpNeverPaysAndGivesTheFirstReceipt() {
        String key = "2027/7 \"a\\b\" 100%+;?#";
        String path = KEYS + URLEncoder.encode(key, StandardCharsets.UTF_8).replace("+", "%20");
        long known = gateway.get("/health").ok().get("height").longValue();
        assertThat(gateway.get(path).problem("not-found").get("height").longValue())
                .isGreaterThanOrEqualTo(known);

        JsonNode paid =
                gateway.signed(TRANSFERS, key, transfer(10, 11, "5")).join().ok();

        JsonNode found = gateway.get(path).ok();
        assertThat(gist(found)).isEqualTo(gist(paid));
        assertThat(ReceiptFile.check(found.get("receipt").toString(), verifier))
                .isInstanceOf(FileVerdict.Genuine.class);
        assertThat(gist(gateway.delete(path).problem("key-used").get("result"))).isEqualTo(gist(paid));
        assertThat(gateway.balance(11)).isEqualTo("1000005");
    }

    @Test
    void aRefusalAndABulkAreFoundToo() {
        gateway.signed(TRANSFERS, "dear", transfer(12, 13, "9000000")).join().problem("refused:insufficient-funds");
        JsonNode paid = gateway.signed(BULK, "mixed", bulk(2, place -> transfer(12, 13, place == 0 ? "9000000" : "1")))
                .join()
                .ok();

        assertThat(gateway.get(KEYS + "dear").ok().get("outcome").asString()).isEqualTo("refused:insufficient-funds");
        JsonNode found = gateway.get(KEYS + "mixed").ok();
        assertThat(found.get("outcome").asString()).isEqualTo("mixed");
        assertThat(found.get("results")).isEqualTo(paid.get("results"));
    }

    @Test
    void aCancelledKeyNeverPays() {
        JsonNode cancelled = gateway.delete(KEYS + "stopped").ok();

        assertThat(cancelled.get("outcome").asString()).isEqualTo("cancelled");
        assertThat(gateway.delete(KEYS + "stopped").ok())
                .isEqualTo(cancelled)
                .isEqualTo(gateway.get(KEYS + "stopped").ok());
        gateway.signed(TRANSFERS, "stopped", transfer(20, 21, "5")).join().problem("cancelled");
        gateway.signed(BULK, "stopped", bulk(2, _ -> transfer(20, 21, "5")))
                .join()
                .problem("cancelled");
        assertThat(gateway.balance(21)).isEqualTo("1000000");
    }

    @Test
    void theCommandsSeeAndCancelTheRunningGatewaysKeys() {
        var terminal = new Terminal(network.dir());
        JsonNode paid =
                gateway.signed(TRANSFERS, "seen", transfer(24, 25, "5")).join().ok();

        assertThat(gist(terminal.run("payment status --key seen").done())).isEqualTo(gist(paid));
        terminal.run("payment cancel --key seen").json(ExitCode.REFUSED);
        terminal.run("payment status --key unseen").json(ExitCode.REFUSED);
        terminal.run("payment cancel --key unseen").done();
        gateway.signed(TRANSFERS, "unseen", transfer(24, 25, "5")).join().problem("cancelled");
        terminal.run("payment status --key é").wasStoppedInDoubt("--key");
    }

    @Test
    void aKeyIsStillUnusedAfterAnyNumberOfMistakes() {
        for (int round = 0; round < 6; round++) {
            gateway.signed(TRANSFERS, "typo", transfer(777_777, 23, "5")).join().problem("unknown-account");
        }
        gateway.get(KEYS + "typo").problem("not-found");

        JsonNode paid =
                gateway.signed(TRANSFERS, "typo", transfer(22, 23, "5")).join().ok();

        assertThat(gist(gateway.get(KEYS + "typo").ok())).isEqualTo(gist(paid));
        gateway.signed(TRANSFERS, "typo", transfer(777_777, 23, "5")).join().problem("key-reused");
        gateway.signed(TRANSFERS, "typo", "{'from': 22}").join().problem("key-reused");
    }

    @Test
    void nothingRunsAfterItsDeadlineThoughItWasSentBefore() {
        Instant deadline = Instant.now().plusSeconds(3);
        String order = until(deadline, transfer(30, 31, "5"));
        String orders = until(deadline, bulk(2, _ -> transfer(30, 31, "5")));
        whileHalted(() -> {
            CompletableFuture<Reply> many = gateway.signedUntilSent(BULK + "?wait=2", "late bulk", orders);
            assertThat(gateway.signedUntilSent(TRANSFERS + "?wait=2", "late", order)
                            .join()
                            .status())
                    .isEqualTo(202);
            assertThat(many.join().status()).isEqualTo(202);
            LockSupport.parkUntil(deadline.toEpochMilli() + 500);
            return null;
        });

        gateway.signed(TRANSFERS, "late", order).join().problem("expired");
        Reply many = gateway.signed(BULK, "late bulk", orders).join();
        assertThat(many.json().findValuesAsString("outcome")).as(many.text()).containsOnly("expired");
        assertThat(gateway.get(KEYS + "late").ok().get("outcome").asString()).isEqualTo("expired");
        assertThat(gateway.balance(31)).isEqualTo("1000000");
        for (int seconds : List.of(30, 3000)) {
            gateway.signed(TRANSFERS, until(Instant.now().plusSeconds(seconds), transfer(30, 31, "5")))
                    .ok();
        }
        gateway.signed(TRANSFERS, transfer(30, 31, "5").replace("}", ", 'not_after': 'soon'}"))
                .problem("bad-request");
    }

    /** A wrong clock has the same effect as this halt, and lasts until somebody notices it (B801). */
    @Test
    void aGatewayThatServesNoTokenIsNotReady() {
        Reply probe = whileHalted(() -> {
            while (!gateway.delete(KEYS + "unheard?wait=1").text().contains("clock")) {
                assertThat(Thread.currentThread().isInterrupted()).isFalse();
            }
            return gateway.get("/ready");
        });

        assertThat(probe.problem("unanswered").get("detail").asString()).contains("clock");
        gateway.delete(KEYS + "unheard").ok();
        gateway.get("/ready").ok();
    }

    /** B2050. */
    @Test
    void aGatewayIsNotReadyWithoutAQuorumOfStorage() {
        List<NodeId> holders = network.genesis().storage().nodes().subList(0, 2);
        Supplier<Duration> patience = PaymentKeys.within(TIMEOUT.dividedBy(2));
        network.pause(holders);
        try {
            while (!gateway.get("/ready").text().contains("storage")) {
                assertThat(patience.get()).isPositive();
            }
        } finally {
            network.resume(holders);
        }
        gateway.signed(TRANSFERS, transfer(90, 91, "1")).ok();
    }

    @Test
    void whatIsLeftOfABulkIsCancelledOnlyByATokenForItsPayers() {
        String orders = bulk(3, _ -> transfer(40, 41, "5"));
        openWithoutPaying(gateway, "begun", orders);

        try (GatewayCaller stranger = callerWith("stranger --may sign --accounts 42");
                GatewayCaller reader = callerWith("reader");
                GatewayCaller payroll = callerWith("payroll --may sign --accounts 40")) {
            stranger.getWithToken(KEYS + "begun").problem("not-granted");
            stranger.delete(KEYS + "begun").problem("not-granted");
            reader.delete(KEYS + "begun").problem("not-granted");
            assertThat(payroll.delete(KEYS + "begun").ok().get("cancelled").intValue())
                    .isEqualTo(3);

            payroll.signed(TRANSFERS, "wages", transfer(40, 42, "1")).join().ok();
            stranger.getWithToken(KEYS + "wages").problem("not-granted");
            stranger.delete(KEYS + "wages").problem("not-granted");
        }
        assertThat(gateway.signed(BULK, "begun", orders)
                        .join()
                        .ok()
                        .get("cancelled")
                        .intValue())
                .isEqualTo(3);
        assertThat(gateway.balance(41)).isEqualTo("1000000");
    }

    /** B2043. */
    @Test
    void aTransferOfABulkThatThisGatewayCannotSignStaysOpenAndTheOthersPay() {
        String orders = bulk(2, place -> transfer(50 + place, 52, "5"));
        openWithoutPaying(gateway, "rekeyed", orders);
        gateway.operate("{'type': 'rekey', 'account': 50, 'keys': ['%s']}".formatted(keyOf(5000)))
                .ok();

        assertThat(gateway.signed(BULK, "rekeyed", orders)
                        .join()
                        .problem("signer-unavailable")
                        .get("detail")
                        .asString())
                .contains("transfers[0]");
        assertThat(gateway.get(KEYS + "rekeyed").ok().get("results").findValuesAsString("outcome"))
                .containsExactly("unknown", "settled");

        gateway.delete(KEYS + "rekeyed").problem("key-used");
        JsonNode answer =
                gateway.signed(BULK + "?proofs=true", "rekeyed", orders).join().ok();

        assertThat(answer.findValuesAsString("outcome")).containsExactly("cancelled", "settled");
        assertThat(gateway.balance(52)).isEqualTo("1000005");
    }

    @Test
    void anOpeningThatClashesWithWhatTheRequestItselfNamesIsRefusedOnce() {
        String open = "{'type': 'open-account', %s, 'asset': 'UNIT@0', 'keys': ['" + keyOf(7) + "']}";

        gateway.operate(open.formatted("'member': 7"), open.formatted("'account': 7"))
                .problem("refused:already-exists");
    }

    @Test
    void anIdThatPaidWithoutAKeyIsNotReportedAsUnpaid() {
        var id = TransactionId.at(System.currentTimeMillis(), new SplittableRandom(4));
        var body = TransactionBody.transfer(
                network.genesis(), id, keyOf(60), new Operation.Transfer(60, 61, 5), Bytes.EMPTY);
        client.submit(
                        Transaction.signAlone(
                                network.genesis(), body, network.keys().account(60)),
                        TIMEOUT)
                .join();

        Reply reply = gateway.signed(
                        TRANSFERS, "own id", "{'from': 60, 'to': 61, 'amount': '5', 'id': '%s'}".formatted(id))
                .join();

        assertThat(reply.json().path("retry").asString("look-up"))
                .as(reply.text())
                .isEqualTo("look-up");
        assertThat(gateway.balance(61)).isEqualTo("1000005");
    }

    /** B2005 and B2006. The ledger gives such a transaction no result, so nothing would free its room. */
    @Test
    void claimsThatCannotRunNowKeepNoOtherPaymentWaiting() {
        Signer payer = network.keys().account(70);
        Signer member = network.keys().memberClient(0);
        var random = new SplittableRandom(5);
        var small = new Operation.Transfer(70, 71, 1);
        for (long offsetMillis : List.of(-600_000L, 600_000L)) {
            long nowMillis = System.currentTimeMillis();
            var claim = new Claim(
                    0,
                    KeyLog.REQUESTS,
                    member.publicKey(),
                    nowMillis + offsetMillis,
                    List.of(new PaymentKey(1, 1)),
                    KeyedNote.NO_CONTENT,
                    Bytes.EMPTY);
            for (int count = 0; count < 400; count++) {
                var body = new TransactionBody(
                        TransactionBody.networkTag(network.genesis()),
                        TransactionId.at(nowMillis, random),
                        70,
                        List.of(payer.publicKey()),
                        Collections.nCopies(31, small),
                        "",
                        Bytes.EMPTY,
                        claim);
                Authorisation claimed = Authorisation.signClaims(network.genesis(), member, List.of(body.hash()))
                        .getFirst();
                var _ = client.submit(
                        Transaction.signAlone(network.genesis(), body, payer).withClaimAuthorisation(claimed), TIMEOUT);
            }
            var plain = TransactionBody.transfer(
                    network.genesis(), TransactionId.at(nowMillis, random), payer.publicKey(), small, Bytes.EMPTY);

            assertThat(client.submit(Transaction.signAlone(network.genesis(), plain, payer), TIMEOUT.dividedBy(2))
                            .join())
                    .isInstanceOf(Answer.Settled.class);
        }
    }

    /** B2009. */
    @Test
    void aProofOfAbsenceShowsALimitedTokenNoRecordOfOthers() {
        gateway.operate(
                        "{'type': 'place-hold', 'from': 80, 'to': 81, 'amount': '5', 'asset': 'UNIT@0', 'poster': 81, 'releaser': 81}")
                .ok();
        String afterTheHold = "/v1/holds/80.ffffffff-ffff-7fff-bfff-ffffffffffff.0";

        try (GatewayCaller farmer = callerWith("farmer --accounts 82,900000");
                GatewayCaller payee = callerWith("payee --accounts 81")) {
            for (String path : List.of(afterTheHold, "/v1/accounts/900000", "/v1/assets/A@0")) {
                assertThat(farmer.getWithToken(path).problem("not-found").has("proof"))
                        .as(path)
                        .isFalse();
                assertThat(gateway.getWithToken(path).problem("not-found").has("proof"))
                        .isTrue();
            }
            assertThat(payee.getWithToken(afterTheHold).problem("not-found").has("proof"))
                    .isTrue();
        }
    }

    private static String until(Instant deadline, String body) {
        return "{'not_after': '" + deadline + "', " + body.substring(1);
    }
}
