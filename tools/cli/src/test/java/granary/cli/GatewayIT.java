package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.GatewayCaller.Reply;
import granary.client.file.FileVerdict;
import granary.client.file.ReceiptFile;
import granary.client.file.StatementFile;
import granary.protocol.codec.Bytes;
import granary.protocol.genesis.GenesisFile;
import granary.protocol.genesis.NodeId;
import granary.protocol.list.ListPage;
import granary.protocol.register.RecordProof;
import granary.protocol.state.Outcome;
import granary.protocol.state.Receipt;
import granary.protocol.statement.AssetFeedPage;
import granary.protocol.statement.FeedPage;
import granary.protocol.transaction.Keyring;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The gateway that {@code up} starts, on one small network. Each test has accounts of its own. */
class GatewayIT extends GatewayFixture {
    @Test
    void aPayeesReceiptHasEveryEntryOfItsTransactionWhicheverIsAskedFor() {
        String move = "{'type': 'transfer', 'from': %d, 'to': %d, 'amount': '%d', 'asset': 'UNIT@0'}";
        gateway.operate(move.formatted(871, 872, 9), move.formatted(872, 871, 8))
                .ok();
        gateway.operate(move.formatted(871, 872, 1)).ok();

        List<String> sequences = gateway.get("/v1/accounts/872/statement").ok().findValuesAsString("sequence");

        assertThat(sequences.subList(sequences.size() - 3, sequences.size()))
                .map(sequence -> gateway.get("/v1/accounts/872/receipts/" + sequence)
                        .ok()
                        .findValuesAsString("amount"))
                .containsExactly(List.of("9", "-8"), List.of("9", "-8"), List.of("1"));
    }

    /** B2251. */
    @Test
    void aPeriodsBoundMayLieWithinAMillisecond() {
        gateway.signed(TRANSFERS, "{'from': 873, 'to': 874, 'amount': '1', 'reference': 'at the bound'}")
                .ok();
        String statement = "/v1/accounts/874/statement";
        Instant bound = Instant.parse(gateway.get(statement)
                        .ok()
                        .get("entries")
                        .findValuesAsString("time")
                        .getLast())
                .plusNanos(500_000);

        assertThat(gateway.get(statement + "?to=" + bound).ok().findValuesAsString("reference"))
                .contains("at the bound");
        assertThat(gateway.get(statement + "?from=" + bound).ok().findValuesAsString("reference"))
                .doesNotContain("at the bound");
    }

    @Test
    void itSaysWhichNetworkItServes() {
        assertThat(GenesisFile.parse(gateway.get("/v1/genesis").text().getBytes(StandardCharsets.UTF_8))
                        .network()
                        .toString())
                .isEqualTo(network.genesis().network().toString())
                .isEqualTo(gateway.get("/health").ok().get("network").stringValue());
        gateway.get("/ready").ok();
        assertThat(gateway.get("/v1/errors").ok().get("errors")).isNotEmpty();
    }

    @Test
    void aKeyPaysOnceHoweverOftenAndHoweverAtOnceItIsSent() {
        List<CompletableFuture<Reply>> copies = IntStream.range(0, 20)
                .mapToObj(_ -> gateway.signed(TRANSFERS, "invoice 1", transfer(10, 11, "500")))
                .toList();
        JsonNode paid = copies.getFirst().join().ok();

        assertThat(copies).allSatisfy(copy -> assertThat(gist(copy.join().ok())).isEqualTo(gist(paid)));
        assertThat(gist(gateway.signed(TRANSFERS, "\"invoice 1\"", "{'amount':'500','to':11,'from':10}")
                        .join()
                        .ok()))
                .isEqualTo(gist(paid));
        gateway.signed(TRANSFERS, "invoice 1", transfer(10, 11, "501")).join().problem("key-reused");
        assertThat(gateway.balance(11)).isEqualTo("1000500");
        assertThat(ReceiptFile.check(paid.get("receipt").toString(), verifier)).isInstanceOf(FileVerdict.Genuine.class);
    }

    @Test
    void everySpellingOfAKeyIsThatKeyOrIsRefused() {
        String order = transfer(12, 13, "7");
        JsonNode paid = gateway.signed(TRANSFERS, "a\\b", order).join().ok();

        assertThat(gist(gateway.signed(TRANSFERS, "\"a\\\\b\"", order).join().ok()))
                .isEqualTo(gist(paid));
        gateway.signed(TRANSFERS, "\"a\\\\b\";try=2", order).join().problem("bad-idempotency-key");
        assertThat(gateway.balance(13)).isEqualTo("1000007");
        assertThat(gist(gateway.signed(TRANSFERS, "a\\\\b", order).join().ok())).isNotEqualTo(gist(paid));
    }

    @Test
    void accountsThatAreOpenedAtOnceGetTheNextNumbers() {
        long next = gateway.get("/v1/members/7").ok().get("next_account").longValue();
        String opening = "{'operations': [{'type': 'open-account', 'member': 7, 'asset': '%s', 'keys': ['%s']}]}";
        gateway.signed("/v1/operations", opening.formatted("NONE@0", keyOf(7))).problem("unknown-asset");

        List<CompletableFuture<Reply>> replies = IntStream.range(0, 32)
                .mapToObj(
                        each -> gateway.signed("/v1/operations", "open " + each, opening.formatted("UNIT@0", keyOf(7))))
                .toList();

        int members = network.genesis().members().size();
        assertThat(replies)
                .map(reply -> reply.join().ok().at("/accounts/0").longValue())
                .containsExactlyInAnyOrderElementsOf(LongStream.range(0, 32)
                        .map(each -> next + each * members)
                        .boxed()
                        .toList());
    }

    @Test
    void aPayeeFindsItsReceiptThroughItsFeedAndTheStatementVerifies() {
        long cursor = gateway.get("/v1/members/21").ok().get("entries").longValue();
        gateway.signed(TRANSFERS, transfer(20, 21, "70")).ok();

        JsonNode page = gateway.get("/v1/members/21/entries?cursor=" + cursor).ok();
        JsonNode entry = page.get("entries").get(0);
        Receipt receipt = proofIn(gateway.get(pathOf(entry)).ok(), Receipt::read);

        assertThat(entry.get("amount").stringValue()).isEqualTo("70");
        verifier.statements().feed(proofIn(page, FeedPage::read)).orThrow();
        assertThat(verifier.execution().receipt(receipt).orThrow().value().outcome())
                .isEqualTo(Outcome.SETTLED);
        for (String format : List.of("json", "csv")) {
            String statement =
                    gateway.get("/v1/accounts/21/statement?format=" + format).text();
            assertThat(StatementFile.check(statement, verifier)).isInstanceOf(FileVerdict.Genuine.class);
            assertThat(statement).contains("1000070").doesNotContain("1970-01-01");
        }
    }

    @Test
    void aReferenceReachesThePayeesFeedAndStatementAndTheReceipt() {
        String order = "{'from': 910, 'to': 944, 'amount': '3', 'reference': 'Facture n° 7'}";
        JsonNode paid = gateway.signed(TRANSFERS, order).ok();
        gateway.signed("/v1/operations", """
                {'reference': 'Invoice 8', 'operations': [{'type': 'transfer', 'from': 910, 'to': 944, 'amount': '4', 'asset': 'UNIT@0'}]}
                """).ok();

        assertThat(paid.at("/receipt/reference").stringValue()).isEqualTo("Facture n° 7");
        assertThat(gateway.get("/v1/members/44/entries").ok().findValuesAsString("reference"))
                .containsSubsequence("Facture n° 7", "Invoice 8");
        for (String format : List.of("json", "csv")) {
            assertThat(gateway.get("/v1/accounts/944/statement?format=" + format)
                            .text())
                    .contains("Facture n° 7", "Invoice 8");
        }

        JsonNode entries = gateway.get("/v1/accounts/944/statement").ok().get("entries");
        long sequence = entries.get(entries.size() - 2).get("sequence").longValue();
        JsonNode receipt = gateway.get("/v1/accounts/944/receipts/" + sequence).ok();
        assertThat(receipt.get("reference").stringValue()).isEqualTo("Facture n° 7");
        assertThat(receipt.at("/entries/0/amount").stringValue()).isEqualTo("3");
        // Account 899 is of the same member, so a token for it alone must not get this entry.
        gateway.get("/v1/accounts/899/receipts/" + sequence).problem("not-found");
        gateway.get("/v1/accounts/944/receipts/" + Integer.MAX_VALUE).problem("not-found");
    }

    @Test
    void theConsolesRoutesRetraceATransferAndRefuseWhatIsNotThere() {
        JsonNode paid = gateway.signed(TRANSFERS, transfer(900, 901, "3")).ok();

        JsonNode journey = gateway.get(pathOf(paid) + "/journey").ok();
        long height = journey.at("/block/height").longValue();
        String batch =
                "/v1/blocks/%d/batches/%s?from=%s".formatted(height, journey.get("batch_index"), journey.get("place"));

        assertThat(ReceiptFile.check(journey.get("receipt_file").stringValue(), verifier))
                .isInstanceOf(FileVerdict.Genuine.class);
        assertThat(gateway.get(batch).ok().at("/transactions/0/id")).isEqualTo(paid.get("id"));
        assertThat(gateway.get("/v1/blocks/" + height).ok().get("hash")).isEqualTo(journey.at("/block/hash"));
        assertThat(gateway.get("/v1/blocks?below=3").ok().findValuesAsString("height"))
                .containsExactly("2", "1");
        assertThat(gateway.get("/v1/network").ok().findValues("node")).hasSize(12);
        gateway.get("/v1/blocks/999999999").problem("not-found");
        gateway.get("/v1/blocks/" + height + "/batches/64").problem("not-found");
        gateway.get("/v1/blocks?limit=101").problem("bad-request");
    }

    @Test
    void theStreamResumesAcrossAKillWithNoGapAndNoRepeat() {
        long start = gateway.get("/v1/members/31").ok().get("entries").longValue();
        var sequences = new ArrayList<Long>();
        try (Stream<JsonNode> pages =
                gateway.follow("/v1/members/31/feed?cursor=" + start, "Accept", "text/event-stream")) {
            gateway.signed(BULK, bulk(1500, _ -> transfer(30, 31, "1"))).ok();
            sequences.addAll(sequencesIn(pages.findFirst().orElseThrow()).toList());
        }
        killAndStartAgain();
        gateway.signed(TRANSFERS, transfer(30, 31, "1")).ok();
        try (Stream<JsonNode> pages =
                gateway.follow("/v1/members/31/feed?cursor=0", "Last-Event-ID", "" + (sequences.getLast() + 1))) {
            sequences.addAll(pages.flatMap(GatewayFixture::sequencesIn)
                    .limit(1501 - sequences.size())
                    .toList());
        }

        assertThat(sequences)
                .isEqualTo(LongStream.range(start, start + 1501).boxed().toList());
    }

    @Test
    void aTradeIsDraftedSignedAndSentAndItsHoldIsSpentOnlyOnce() {
        long buyer = issue("USD@41", 2, 41, "100.00");
        long seller = open("USD@41", 1);
        JsonNode drafted =
                gateway.post("/v1/drafts", """
                        {'reference': 'Contract 12', 'memo': 'lot 7', 'operations': [
                          {'type': 'transfer', 'from': 50, 'to': 51, 'amount': '9', 'asset': 'UNIT@0'},
                          {'type': 'place-hold', 'from': %d, 'to': %d, 'amount': '12.50', 'asset': 'USD@41', 'poster': 50, 'releaser': 51}]}
                        """.formatted(buyer, seller)).ok();
        Map<String, JsonNode> draft = Map.of("draft", drafted.get("draft"));
        assertThat(gateway.post("/v1/drafts/explain", draft).ok().get("text").stringValue())
                .contains("12.50", "Contract 12", "lot 7");
        assertThat(drafted.get("missing")).hasSize(2);
        gateway.post("/v1/drafts/sign", draft).problem("no-token");

        var signed = Map.of(
                "transaction", gateway.signed("/v1/drafts/sign", draft).ok().get("transaction"));
        JsonNode settled = gateway.post("/v1/transactions", signed).ok();

        assertThat(gist(gateway.post("/v1/transactions", signed).ok())).isEqualTo(gist(settled));
        String hold =
                settled.get("origin").stringValue() + "." + settled.get("id").stringValue() + ".1";
        assertThat(gateway.get("/v1/holds/" + hold).ok().get("remaining").stringValue())
                .isEqualTo("12.50");
        String post = "{'type': 'post-hold', 'hold': '%s', 'amount': '12.50', 'asset': 'USD@41'}".formatted(hold);
        gateway.operate(post).ok();
        gateway.operate(post).problem("refused:hold-spent");
        assertThat(Stream.of(buyer, seller, 51L).map(gateway::balance)).containsExactly("87.50", "12.50", "1000009");
        assertThat(gateway.get("/v1/holds/" + hold).ok().get("state").stringValue())
                .isEqualTo("posted");
        assertThat(gateway.get("/v1/assets/USD@41").ok().get("issued").stringValue())
                .isEqualTo("100.00");
        assertThat(gateway.get("/v1/assets").ok().get("assets").toString()).contains("USD@41");
        assertThat(gateway.get("/v1/members/1/entries").ok().findValuesAsString("amount"))
                .contains("12.50");
    }

    @Test
    void badInputGetsAClearErrorAndChangesNothing() {
        long euros = issue("EUR@42", 2, 42, "10.00");
        gateway.operate("{'type': 'set-status', 'account': 62, 'status': 'frozen'}")
                .ok();
        gateway.operate("{'type': 'rekey', 'account': 63, 'keys': ['%s']}".formatted(keyOf(5000)))
                .ok();
        String good = transfer(60, 61, "5");
        Map<String, String> mistakes = Map.ofEntries(
                Map.entry("{'from': 60, 'to': 61", "bad-json"),
                Map.entry(good + good, "bad-json"),
                Map.entry("{'from': 60, 'to': 61, 'to': 62, 'amount': '5'}", "bad-json"),
                Map.entry("{'from': 60, 'to': 61, 'amount': 5}", "bad-request"),
                Map.entry("{'from': 60.0, 'to': 61, 'amount': '5'}", "bad-request"),
                Map.entry("{'from': 60, 'to': 61, 'amount': '5', 'assett': 'UNIT@0'}", "bad-request"),
                Map.entry("{'from': 60, 'to': 61, 'amount': '5', 'asset': 'EUR@42'}", "wrong-asset"),
                Map.entry("{'from': 60, 'to': 61, 'amount': '5'" + " ".repeat(70_000) + "}", "too-large"),
                Map.entry(transfer(60, 61, "-5"), "bad-amount"),
                Map.entry(transfer(60, 61, "5e2"), "bad-amount"),
                Map.entry(transfer(euros, 61, "1.005"), "wrong-scale"),
                Map.entry(transfer(777_777, 61, "5"), "unknown-account"),
                Map.entry(transfer(63, 61, "5"), "missing-signer"),
                Map.entry(transfer(60, euros, "5"), "refused:wrong-asset"),
                Map.entry(transfer(60, 62, "5"), "refused:account-frozen"),
                Map.entry(transfer(60, 61, "1000001"), "refused:insufficient-funds"));

        mistakes.forEach((body, code) -> gateway.signed(TRANSFERS, body).problem(code));
        gateway.post(TRANSFERS, good).problem("no-token");
        gateway.signed(TRANSFERS, "", good).join().problem("bad-idempotency-key");
        assertThat(gateway.signed(BULK, bulk(3, index -> index < 2 ? good : transfer(60, 61, "0.5")))
                        .problem("wrong-scale")
                        .toString())
                .contains("transfers[2]");
        gateway.signed(BULK, bulk(10_001, _ -> good)).problem("too-large");
        gateway.operate("{'type': 'transfer', 'from': 63, 'to': 61, 'amount': '5', 'asset': 'UNIT@0'}")
                .problem("missing-signer");
        gateway.operate(
                        "{'type': 'place-hold', 'from': 60, 'to': 61, 'amount': '5', 'asset': 'UNIT@0', 'poster': 60, 'releaser': 60, 'expires': '2020-01-01T00:00:00Z'}")
                .problem("refused:hold-expired");
        assertThat(gateway.operate("{'type': 'release-hold', 'hold': ''}")
                        .problem("bad-request")
                        .get("detail")
                        .asString())
                .contains("\"hold\" is wrong")
                .doesNotContain("`");
        gateway.post("/v1/drafts/explain", "{'draft': {}}").problem("bad-draft");
        gateway.post("/v1/transactions", Map.of("transaction", forged())).problem("bad-transaction");
        gateway.get("/v1/accounts/60?flor=1").problem("bad-request");
        assertThat(proofIn(gateway.get("/v1/accounts/777777").problem("not-found"), RecordProof::read)
                        .account())
                .isEmpty();

        assertThat(Stream.of(60L, 61L, 62L, 63L).map(gateway::balance)).containsOnly("1000000");
        assertThat(gateway.balance(euros)).isEqualTo("10.00");
    }

    @Test
    void eachTransferInBulkHasItsOwnOutcomeAndProof() {
        JsonNode answer = gateway.signed(
                        BULK + "?proofs=true", bulk(300, index -> transfer(70, 71, index == 7 ? "2000000" : "2")))
                .ok();

        assertThat(answer.get("settled").intValue()).isEqualTo(299);
        assertThat(answer.at("/results/7/outcome").stringValue()).isEqualTo("refused:insufficient-funds");
        verifier.execution()
                .receipt(proofIn(answer.at("/results/299"), Receipt::read))
                .orThrow();
        assertThat(gateway.balance(71)).isEqualTo("1000598");
    }

    @Test
    void listsAndAnAssetsFeedComeInPagesWhoseProofsHold() {
        long height = gateway.get("/v1/accounts/881").ok().get("height").longValue();
        String lien =
                "{'type': 'place-hold', 'from': %d, 'to': %d, 'amount': '%d', 'asset': 'UNIT@0', 'poster': 882, 'releaser': 882}";
        gateway.operate(lien.formatted(881, 882, 5), lien.formatted(882, 881, 6))
                .ok();

        JsonNode first = gateway.get("/v1/accounts/881/holds?limit=1").ok();
        JsonNode second = gateway.get("/v1/accounts/881/holds?cursor="
                        + first.get("next_cursor").stringValue())
                .ok();
        JsonNode holders =
                gateway.get("/v1/assets/UNIT@0/holders?cursor=881&limit=2").ok();
        JsonNode accounts = gateway.get("/v1/members/26/accounts").ok();
        JsonNode feed = gateway.get("/v1/assets/UNIT@0/entries?proofs=true&cursor=" + (height + 1))
                .ok();

        assertThat(List.of(first, second))
                .flatMap(page -> page.findValuesAsString("remaining"))
                .containsExactly("5", "6");
        assertThat(second.get("more").booleanValue()).isFalse();
        assertThat(gateway.get("/v1/accounts/881/holds?side=payee").ok().get("holds"))
                .isEqualTo(second.get("holds"));
        assertThat(holders.findValuesAsString("held")).containsExactly("5", "6");
        assertThat(accounts.get("accounts"))
                .hasSize(gateway.get("/v1/members/26").ok().get("accounts").intValue());
        assertThat(List.of(first, second, holders, accounts))
                .allMatch(page ->
                        verifier.lists().page(proofIn(page, ListPage::read)).holds());
        assertThat(feed.findValuesAsString("held_amount")).containsSequence("5", "6");
        verifier.lists().assetFeed(proofIn(feed, AssetFeedPage::read)).orThrow();
        try (Stream<JsonNode> events = gateway.follow(
                "/v1/assets/UNIT@0/feed",
                "Last-Event-ID",
                feed.at("/entries/1/place").stringValue())) {
            assertThat(events.findFirst().orElseThrow().at("/entries/0")).isEqualTo(feed.at("/entries/1"));
        }
        Stream.of(
                        "assets/NONE@0/holders",
                        "assets/NONE@0/entries",
                        "assets/NONE@0/feed",
                        "accounts/777777/holds",
                        "members/999/accounts")
                .forEach(path -> gateway.get("/v1/" + path).problem("not-found"));
        Stream.of(
                        "assets/UNIT@0/holders?limit=1025",
                        "assets/UNIT@0/entries?cursor=-1",
                        "accounts/881/holds?cursor=7",
                        "members/1/accounts?limit=0")
                .forEach(path -> gateway.get("/v1/" + path).problem("bad-request"));
    }

    @Test
    void aStatementTooLongForTheGatewaysMemoryIsRefusedUnlessItIsAskedForInPages() {
        for (int request = 0; request < 3; request++) {
            gateway.signed(BULK + "?wait=120", bulk(8400, _ -> transfer(72, 73, "1")))
                    .ok();
        }

        gateway.get("/v1/accounts/73/statement?wait=120").problem("too-large");
        gateway.get("/v1/accounts/73/statement?limit=25001").problem("bad-request");
        assertThat(gateway.pages("/v1/accounts/73/statement?limit=9000&wait=120")
                        .reversed())
                .flatMap(page -> page.get("entries").findValuesAsString("balance"))
                .isEqualTo(LongStream.rangeClosed(OPENING + 1, OPENING + 25_200)
                        .mapToObj(Long::toString)
                        .toList());
    }

    @Test
    void anExpiredTransferIsReportedSoAndNeverSignedAgain() {
        var id = TransactionId.at(System.currentTimeMillis() - 400_000, new SplittableRandom(1));
        String late = "{'from': 80, 'to': 81, 'amount': '5', 'id': '%s'}".formatted(id);

        JsonNode first =
                gateway.signed(TRANSFERS + "?wait=120", "id:" + id, late).join().problem("expired");

        assertThat(gateway.signed(TRANSFERS, "id:" + id, late).join().json()).isEqualTo(first);
        assertThat(gateway.balance(81)).isEqualTo("1000000");
    }

    @Test
    void aConflictDoesNotSayThatNothingWasPaid() {
        String order = "{'from': 82, 'to': 83, 'amount': '5', 'id': '%s', 'memo': '%s'}";
        var id = TransactionId.at(System.currentTimeMillis(), new SplittableRandom(3));
        gateway.signed(TRANSFERS, "id:" + id + "/1", order.formatted(id, "first try"))
                .join()
                .ok();

        JsonNode problem = gateway.signed(TRANSFERS, "id:" + id + "/2", order.formatted(id, "second try"))
                .join()
                .problem("refused:conflict");

        assertThat(problem.get("detail").stringValue()).contains("may have made this very payment");
        assertThat(problem.get("retry").stringValue()).isEqualTo("look-up");
        assertThat(gateway.balance(83)).isEqualTo("1000005");
    }

    @Test
    void aLargeBulkIsSignedOnlyWithItsPayersPresentKeys() {
        // The other payers' transfers are refused, so they change no balance. They only make the bulk large.
        String request =
                bulk(300, index -> index == 0 ? transfer(950, 951, "1") : transfer(100 + index, 951, "999999999"));
        String alone = transfer(950, 951, "1");
        gateway.signed(BULK, request).ok();
        gateway.signed(TRANSFERS, alone).ok();

        rekey(950, 950, 5001);
        gateway.signed(BULK, request).problem("missing-signer");

        gateway.signed(TRANSFERS, alone).problem("missing-signer");
        rekey(950, 5001, 950);
        assertThat(gateway.signed(BULK, request).ok().at("/results/0/outcome").stringValue())
                .isEqualTo("settled");
        assertThat(gateway.balance(951)).isEqualTo("1000003");
    }

    @Test
    void aBulkThatWasOpenedWhileTheGatewayWasDeadIsPaidOnceByItsRetry() {
        String request = bulk(4000, index -> transfer(100 + index % 400, 90, "1"));
        List<NodeId> quorumBreakers = List.of(NodeId.ordering(0), NodeId.ordering(1));
        network.pause(quorumBreakers);
        try {
            Reply unknown = gateway.signedUntilSent(BULK + "?wait=8", "harvest", request)
                    .join();
            assertThat(unknown.status()).as(unknown.text()).isEqualTo(202);
            assertThat(unknown.json().get("unknown").intValue()).isEqualTo(4000);
            process.kill();
        } finally {
            network.resume(quorumBreakers);
        }

        paysExactlyOnceAfterARestart("harvest", request, 90, 4000);
    }

    @Test
    void aTransferThatRanWhileTheGatewayWasDeadIsNotPaidAgain() {
        List<NodeId> quorumBreakers = List.of(NodeId.ordering(0), NodeId.ordering(1));
        Reply unknown;
        network.pause(quorumBreakers);
        try {
            unknown = gateway.signedUntilSent(TRANSFERS + "?wait=3", "dead", transfer(94, 95, "5"))
                    .join();
            assertThat(unknown.status()).as(unknown.text()).isEqualTo(202);
            process.kill();
        } finally {
            network.resume(quorumBreakers);
        }
        awaitAPaymentTo(95);
        killAndStartAgain();

        JsonNode paid =
                gateway.signed(TRANSFERS, "dead", transfer(94, 95, "5")).join().ok();

        assertThat(paid.get("transaction")).isEqualTo(unknown.json().get("transaction"));
        assertThat(ReceiptFile.check(paid.get("receipt").toString(), verifier)).isInstanceOf(FileVerdict.Genuine.class);
        assertThat(gateway.balance(95)).isEqualTo("1000005");
    }

    @Test
    void aBulkThatIsKilledAsItsFirstPaymentLandsIsPaidExactlyOnce() {
        String request = bulk(10_000, index -> transfer(500 + index % 400, 91, "1"));
        var _ = gateway.signed(BULK, "payroll", request);
        awaitAPaymentTo(91);

        paysExactlyOnceAfterARestart("payroll", request, 91, 10_000);
    }

    @Test
    void whatWasShownBindsReadsAfterAKill() throws IOException {
        JsonNode paid =
                gateway.signed(TRANSFERS, "shown", transfer(92, 93, "5")).join().ok();
        assertThat(floorAfterAKill()).isGreaterThanOrEqualTo(paid.get("height").longValue());
        assertThat(gateway.balance(93)).isEqualTo("1000005");
        JsonNode again =
                gateway.signed(TRANSFERS, "shown", transfer(92, 93, "5")).join().ok();
        assertThat(gist(again)).isEqualTo(gist(paid));
        assertThat(again.get("transaction")).isEqualTo(paid.get("transaction"));

        long later = gateway.get("/health").ok().get("height").longValue() + 1;
        long read = gateway.get("/v1/accounts/93?wait=120&floor=" + later)
                .ok()
                .get("height")
                .longValue();
        assertThat(floorAfterAKill()).isGreaterThanOrEqualTo(read).isGreaterThanOrEqualTo(later);
    }

    @Test
    void theSealThatTheConsoleWasShownBindsLaterReads() throws IOException {
        long known = gateway.get("/health").ok().get("height").longValue();
        long shown;
        do {
            LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
            shown = gateway.get("/v1/network").ok().at("/seal/height").asLong(0);
        } while (shown <= known);

        assertThat(floorAfterAKill()).isGreaterThanOrEqualTo(shown);
    }

    @Test
    void aCallersFloorBindsOnlyItsOwnRead() {
        gateway.get("/v1/accounts/1?wait=3&floor=999999999").problem("below-floor");
        gateway.get("/v1/accounts/1").ok();
    }

    private void paysExactlyOnceAfterARestart(String key, String request, long payee, int transfers) {
        killAndStartAgain();
        JsonNode answer =
                gateway.signed(BULK + "?wait=120", key, request).join().ok();

        assertThat(answer.get("settled").intValue()).isEqualTo(transfers);
        assertThat(gateway.signed(BULK, key, request).join().ok()).isEqualTo(answer);
        assertThat(gateway.balance(payee)).isEqualTo(Long.toString(OPENING + transfers));
    }

    /** Changes an account's key from one demonstration key to another, without the gateway's wallet. */
    private void rekey(long account, long fromKeyOf, long toKeyOf) {
        var body = new TransactionBody(
                TransactionBody.networkTag(network.genesis()),
                TransactionId.at(System.currentTimeMillis(), new SplittableRandom()),
                account,
                List.of(keyOf(fromKeyOf)),
                List.of(new Operation.Rekey(account, Keyring.of(keyOf(toKeyOf)))),
                Bytes.EMPTY);
        Transaction signed =
                Transaction.signAlone(network.genesis(), body, network.keys().account(fromKeyOf));
        String base64 = Base64.getEncoder().encodeToString(signed.bytes().array());
        gateway.post("/v1/transactions", Map.of("transaction", base64)).ok();
    }

    private String forged() {
        var id = TransactionId.at(System.currentTimeMillis(), new SplittableRandom(2));
        var body = TransactionBody.transfer(
                network.genesis(), id, keyOf(60), new Operation.Transfer(60, 61, 5), Bytes.EMPTY);
        return Base64.getEncoder()
                .encodeToString(Transaction.signAlone(
                                network.genesis(), body, network.keys().account(61))
                        .bytes()
                        .array());
    }
}
