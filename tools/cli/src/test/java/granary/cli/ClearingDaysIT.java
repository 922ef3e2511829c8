package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.terminal.ExitCode;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** What the commands of a clearing do and say with no option given. Each test has an asset and accounts of its own. */
class ClearingDaysIT extends GatewayFixture {
    private Terminal granary;
    private int tests;
    private String asset;
    private long buyer;
    private long other;
    private long seller;
    private long house;

    @BeforeEach
    void openAccounts() throws IOException {
        granary = new Terminal(network.dir());
        asset = "USD" + ++tests + "@1";
        buyer = issue(asset, 2, 1, "20000.00");
        house = open(asset, 3);
        other = open(asset, 4);
        seller = open(asset, 5);
        granary.run("asset issue %s --to %d --amount 5000.00", asset, other).done();
        owes(buyer, "3125.00");
    }

    /** B3203. */
    @Test
    void aDaySettlesOnceWhateverIsLostOrChanged() throws IOException {
        cover(buyer, "5000.00", "+2d");
        draft("first", "--reference monday").done();
        JsonNode settled = settle("first");
        assertCleared(draft("short", "--reference monday"), settled);

        cover(buyer, "5000.00", "+2d");
        Files.move(network.dir().resolve("key-cache"), network.dir().resolve("lost-cache"));
        assertCleared(draft("again", "--reference monday"), settled);
        assertCleared(draft("unnamed", "--until +1h"), settled);
        owes(buyer, "3000.00");
        assertCleared(draft("corrected", "--reference monday"), settled);

        draft("no-reference", "--until +1h").done();
        JsonNode unnamed = settle("no-reference");
        cover(buyer, "5000.00", "+2d");
        assertCleared(draft("no-reference-again", "--until +1h"), unnamed);
        draft("tuesday", "--reference tuesday").done();
        settle("tuesday");
        assertThat(gateway.balance(seller)).isEqualTo("9125.00");
    }

    /** B3203. */
    @Test
    void twoDraftsOfADayNeverBothSettle() throws IOException {
        cover(buyer, "5000.00", "+2d");
        cover(other, "5000.00", "+2d");
        draft("first", "--reference day --until +1h").done();
        owes(other, "3125.00");
        draft("second", "--reference day --until +1h").wasBadInput("can still settle", "trade cancel");

        granary.run("trade cancel %s", file("first")).done();
        draft("second", "--reference day --until +1h").done();
        granary.run("trade renew %s", file("first")).wasStoppedInDoubt("can still settle");
        JsonNode settled = settle("second");

        assertCleared(granary.run("trade renew %s", file("first")), settled);
    }

    @Test
    void aRenewedDraftIsOfItsDayAndOneThatLapsedIsNot() {
        cover(buyer, "5000.00", "+2d");
        draft("monday", "--reference monday --until +1h").done();
        granary.run("trade cancel %s", file("monday")).done();
        draft("tuesday", "--reference tuesday").done();
        settle("tuesday");
        cover(buyer, "5000.00", "+2d");

        draft("monday-again", "--reference monday --until +1h").done();
        granary.run("trade cancel %s", file("monday-again")).done();
        granary.run("trade renew %s", file("monday-again")).done();
        JsonNode settled = settle("monday-again");

        assertCleared(draft("monday-once-more", "--reference monday"), settled);
    }

    @Test
    void ofDraftsThatAreMadeAtOnceFromOtherHoldsOneIsWritten() throws IOException {
        cover(buyer, "5000.00", "+2d");
        cover(other, "5000.00", "+2d");
        Files.move(network.dir().resolve("day.csv"), network.dir().resolve("other.csv"));
        owes(other, "3125.00");

        List<CompletableFuture<Terminal.Ended>> drafts = Stream.of("day", "other")
                .map(name -> CompletableFuture.supplyAsync(() -> granary.run(
                        "clearing draft ~/%s.csv --house %d --reference race --until +1h --out %s",
                        name, house, file(name))))
                .toList();

        assertThat(drafts.stream().map(each -> each.join().exitCode()))
                .containsExactlyInAnyOrder(ExitCode.DONE, ExitCode.BAD_INPUT);
    }

    /** B3205. */
    @Test
    void aShortMemberIsToldWhyItsHoldsDoNotCount() {
        cover(buyer, "5000.00", "+50m");
        granary.run(
                        "hold place --from %d --to %d --poster %3$d --releaser %3$d --amount 4000.00 --asset %4$s",
                        buyer, seller, house, asset)
                .done();

        assertThat(draft("day", "--until +1h").json(ExitCode.REFUSED).findValuesAsString("reason"))
                .satisfiesExactlyInAnyOrder(
                        reason -> assertThat(reason).contains("expires at", "earlier --until"),
                        reason -> assertThat(reason).contains("its payee is " + seller));
        draft("day", "--until +11h").wasBadInput("deadline is at most");
    }

    /** B3204, B3206, B3207 and B3223. */
    @Test
    void everybodyIsToldWhatMovedAndUnderWhichId() throws IOException {
        cover(buyer, "5000.00", "+1d");
        String later = cover(buyer, "9000.00", "+3d");
        granary.run("account close %d", seller).done();

        JsonNode drafted = draft("day", "--until +1h").done();
        assertThat(drafted.get("cannot_be_paid").findValuesAsString("reason")).containsExactly("it is closed");
        assertThat(drafted.get("unused_holds").findValuesAsString("hold")).containsExactly(later);
        Files.copy(network.dir().resolve(tests + "-day.json"), network.dir().resolve(tests + "-unsigned.json"));
        JsonNode settled = settle("day");

        assertThat(settled.at("/kept_by_house/0/account").longValue()).isEqualTo(seller);
        assertThat(gateway.balance(house)).isEqualTo("3125.00");
        for (String line : List.of("submit " + file("day"), "status " + file("unsigned"))) {
            assertThat(granary.text("trade %s", line))
                    .contains("ran under the id " + settled.get("id").asString(), seller + " could not be paid");
        }
        granary.run("hold post %s --amount 70.00", later).done();
        for (String view : List.of("statement " + buyer, "feed --member 2", "feed --asset " + asset)) {
            assertThat(granary.text("%s", view))
                    .containsPattern(" clearing +%d +-3,125.00 ".formatted(house))
                    .containsPattern(" post +%d +-70.00 ".formatted(house));
        }
    }

    /** B3206. */
    @Test
    void aClosedCreditorStopsNoBulkOfTheGateway() {
        String hold = cover(buyer, "5000.00", "+1d");
        granary.run("account close %d", seller).done();
        String clear =
                ("{'type': 'clear', 'house': %d, 'asset': '%s', 'positions': [{'account': %d, 'amount': '-1.00', 'hold': '%s'},"
                                + " {'account': %d, 'amount': '1.00'}]}")
                        .formatted(house, asset, buyer, hold, seller);

        gateway.signed(OPERATIONS_BULK, "{'transactions': [{'operations': [%s]}]}".formatted(clear))
                .ok();

        assertThat(gateway.balance(house)).isEqualTo("1.00");
    }

    private static void assertCleared(Terminal.Ended ended, JsonNode settled) {
        JsonNode answer = ended.json(ExitCode.REFUSED);
        assertThat(answer.get("id")).as(answer.toString()).isEqualTo(settled.get("id"));
    }

    private void owes(long debtor, String amount) throws IOException {
        Files.writeString(
                network.dir().resolve("day.csv"),
                "from,to,amount,asset\n%d,%d,%s,%s\n".formatted(debtor, seller, amount, asset));
    }

    private String cover(long debtor, String amount, String expires) {
        return granary.run(
                        "hold place --from %d --to %2$d --poster %2$d --releaser %2$d --amount %3$s --asset %4$s --expires %5$s",
                        debtor, house, amount, asset, expires)
                .done()
                .at("/holds/0")
                .asString();
    }

    private Terminal.Ended draft(String name, String options) {
        return granary.run("clearing draft ~/day.csv --house %d --out %s %s", house, file(name), options);
    }

    private JsonNode settle(String name) {
        granary.offline("trade sign %s --yes", file(name)).done();
        return granary.run("trade submit %s", file(name)).done();
    }

    private String file(String name) {
        return "~/%d-%s.json".formatted(tests, name);
    }
}
