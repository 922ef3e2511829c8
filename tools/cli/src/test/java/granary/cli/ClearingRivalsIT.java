package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.terminal.ExitCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What other clearings, other members and lost files do to a day. Each test has an asset and accounts of its own. */
class ClearingRivalsIT extends GatewayFixture {
    private Terminal granary;
    private int tests;
    private String asset;
    private long buyer;
    private long seller;
    private long house;

    @BeforeEach
    void openAccounts() throws IOException {
        granary = new Terminal(network.dir());
        asset = "USD" + ++tests + "@1";
        buyer = issue(asset, 2, 1, "20000.00");
        house = open(asset, 3);
        seller = open(asset, 5);
        Files.writeString(
                network.dir().resolve("day.csv"),
                "from,to,amount,asset\n%d,%d,3125.00,%s\n".formatted(buyer, seller, asset));
    }

    /** B3372. */
    @Test
    void aDebtorsOwnClearingUnderTheDraftsIdIsNotTheDays() {
        String hold = cover(house, "5000.00", "+2d");
        UUID id = UUID.fromString(draft("first", "day").done().get("id").asString());
        long own = open(asset, 2);
        String ownClearing = clear(own, cover(own, "1.00", "+2d"), own);
        var sameButForItsTime = new UUID(
                System.currentTimeMillis() << 16 | (id.getMostSignificantBits() & 0xffff),
                id.getLeastSignificantBits());
        // One transaction puts the clearing and the end of the day's hold in one block.
        gateway.signed(
                        "/v1/operations",
                        "{'id': '%s', 'operations': [%s, {'type': 'release-hold', 'hold': '%s'}]}"
                                .formatted(sameButForItsTime, ownClearing, hold))
                .ok();
        cover(house, "5000.00", "+2d");

        draft("second", "day").done();
    }

    /** B3372. */
    @Test
    void aHouseThatAnotherHousePaysHasKeptNothing() throws IOException {
        long second = open(asset, 4);
        String terms = "[%s, %s]"
                .formatted(
                        clear(house, cover(house, "1.00", "+2d"), second),
                        clear(second, cover(second, "1.00", "+2d"), seller));
        Files.writeString(network.dir().resolve("terms.json"), terms.replace('\'', '"'));
        granary.run("trade draft ~/terms.json --out %s", file("both")).done();

        assertThat(settle("both").get("kept_by_house").toString()).isEqualTo("[]");
    }

    /** B3373. */
    @Test
    void aMemberThatDidNotDraftTheDayDoesNotRenewIt(@TempDir Path folder) throws IOException {
        cover(house, "5000.00", "+2d");
        draft("day", "day").done();
        granary.run("trade cancel %s", file("day")).done();

        Terminal.ofMember(folder.resolve("seller"), network, 5)
                .run("trade renew %s", file("day"))
                .wasStoppedInDoubt("moved nothing", "clearing draft");
        granary.run("trade renew %s", file("day")).done();
    }

    /** B3373. */
    @Test
    void aSpaceInTheReferenceMakesNoOtherDay() {
        cover(house, "5000.00", "+2d");
        draft("first", "day").done();
        JsonNode settled = settle("first");
        cover(house, "5000.00", "+2d");

        assertThat(draft("second", "day\u00a0").json(ExitCode.REFUSED).get("id"))
                .isEqualTo(settled.get("id"));
    }

    /** B3399. The first draft's note names only the hold in dollars, which the second draft ends. */
    @Test
    void oneHousesPartDoesNotClearTheRestOfADayThatWasCalledOff() throws IOException {
        String wheat = "WHEAT" + tests + "@1";
        long farmer = issue(wheat, 0, 1, "500");
        long wheatHouse = open(wheat, 3);
        String header = "from,to,amount,asset\n";
        String price = "%d,%d,3125.00,%s\n".formatted(buyer, seller, asset);
        String goods = "%d,%d,500,%s\n".formatted(farmer, open(wheat, 5), wheat);
        Path rows = network.dir().resolve("day.csv");
        String drafting = "clearing draft ~/day.csv --house %s --out %s --reference day --until +1h";
        cover(house, "5000.00", "+2d");
        granary.run(
                        "hold place --from %d --to %2$d --poster %2$d --releaser %2$d --amount 500 --asset %3$s --expires +2d",
                        farmer, wheatHouse, wheat)
                .done();
        Files.writeString(rows, header + price + goods);
        granary.run(drafting, house + "," + wheatHouse, file("whole")).done();
        granary.run("trade cancel %s", file("whole")).done();

        Files.writeString(rows, header + price);
        draft("dollars", "day").done();
        settle("dollars");
        Files.writeString(rows, header + goods);
        granary.run(drafting, wheatHouse, file("wheat")).done();
        JsonNode settled = settle("wheat");

        assertThat(gateway.balance(farmer)).isEqualTo("0");
        assertThat(granary.run(drafting, wheatHouse, file("again"))
                        .json(ExitCode.REFUSED)
                        .get("id"))
                .isEqualTo(settled.get("id"));
    }

    /** B3374. */
    @Test
    void aDraftWhoseFileIsGoneDoesNotBlockItsDay() {
        cover(house, "5000.00", "+3d");
        draft("lost", "day").done();
        cover(house, "5000.00", "+2d");
        draft("no-folder/day", "day").wasBadInput("cannot write");
        cover(house, "5000.00", "+1d");

        draft("again", "day").done();
        settle("again");
        granary.offline("trade sign %s --yes", file("lost")).done();
        granary.run("trade submit %s", file("lost")).wasRefused("hold-spent");
    }

    private String clear(long through, String hold, long creditor) {
        return ("{'type': 'clear', 'house': %d, 'asset': '%s', 'positions': [{'account': %d, 'amount': '-1.00', 'hold': '%s'},"
                        + " {'account': %d, 'amount': '1.00'}]}")
                .formatted(through, asset, buyer, hold, creditor);
    }

    private String cover(long payee, String amount, String expires) {
        return granary.run(
                        "hold place --from %d --to %2$d --poster %2$d --releaser %2$d --amount %3$s --asset %4$s --expires %5$s",
                        buyer, payee, amount, asset, expires)
                .done()
                .at("/holds/0")
                .asString();
    }

    private Terminal.Ended draft(String name, String reference) {
        return granary.run(
                "clearing draft ~/day.csv --house %d --out %s --reference %s --until +1h",
                house, file(name), reference);
    }

    private JsonNode settle(String name) {
        granary.offline("trade sign %s --yes", file(name)).done();
        return granary.run("trade submit %s", file(name)).done();
    }

    private Path file(String name) {
        return network.dir().resolve("%d-%s.json".formatted(tests, name));
    }
}
