package granary.execution.ledger;

import static granary.protocol.state.Outcome.INSUFFICIENT_FUNDS;
import static granary.protocol.state.Outcome.KEY_TAKEN;
import static granary.protocol.state.Outcome.NOT_CLAIMANT;
import static granary.protocol.state.Outcome.OVER_LIMIT;
import static granary.protocol.state.Outcome.REGISTER_FULL;
import static granary.protocol.state.Outcome.SETTLED;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.chain.BlockHeader;
import granary.protocol.keys.Charge;
import granary.protocol.keys.ChargeDay;
import granary.protocol.keys.Claim;
import granary.protocol.keys.KeyLog;
import granary.protocol.register.DailyCounters;
import granary.protocol.register.RecordKey;
import granary.protocol.state.Outcome;
import granary.protocol.state.Result;
import granary.protocol.transaction.Transaction;
import granary.testbed.model.ModelBlockTime;
import granary.testbed.model.ModelParameters;
import granary.testbed.model.ModelRules;
import granary.testbed.model.ModelState;
import java.util.EnumSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every block also runs on the reference model, because no simulation lasts until a midnight. */
class CounterRulesTest {
    private static final long MIDNIGHT = 1_800_057_600_000L;
    private static final long HOUR = 3_600_000;

    private final Fixture fixture = new Fixture(List.of(100_000L, 0L), 2);
    private final Ledger ledger = fixture.open(1);
    private final ModelState records = new ModelState();
    private final ModelRules model = new ModelRules(ModelParameters.of(fixture.genesis), records);
    private long nextKey;

    @BeforeEach
    void foundTheModel() {
        ledger.register().records().forEach(record -> records.put(record, 0));
    }

    @Test
    void aCounterReachesItsLimitAndNeverPassesItWithinABlockOrAcrossBlocks() {
        assertThat(run(pay(of100(60)), pay(of100(41)), pay(of100(39)))).containsExactly(SETTLED, OVER_LIMIT, SETTLED);
        assertThat(run(pay(of100(2)), pay(of100(1)), pay(of100(1)), pay(today(7, Long.MAX_VALUE, Long.MAX_VALUE))))
                .containsExactly(OVER_LIMIT, SETTLED, OVER_LIMIT, OVER_LIMIT);
        assertThat(records.account(1, 2).orElseThrow().balance()).isEqualTo(3);
    }

    @Test
    void neitherARetryNorARefusalChargesAnythingAndARefusalUsesItsKey() {
        Claim first = claim(0, -1, of100(30));
        Claim tooMuch = claim(0, -1, of100(5), today(8, 2, 1));

        assertThat(run(with(1, first), with(1, first), with(1, tooMuch), with(1, tooMuch.withCharges(List.of()))))
                .containsExactly(SETTLED, KEY_TAKEN, OVER_LIMIT, KEY_TAKEN);
        assertThat(run(with(1_000_000, claim(0, -1, of100(30))))).containsExactly(INSUFFICIENT_FUNDS);
        assertThat(total()).isEqualTo(30);
    }

    @Test
    void onlyItsMemberCanChargeACounterOrGiveBackToIt() {
        run(pay(of100(100)));

        assertThat(run(
                        with(1, claim(0, -2, of100(-100))),
                        with(1, claim(1, -2, of100(-100))),
                        with(1, claim(1, -2, of100(100)))))
                .containsExactly(NOT_CLAIMANT, SETTLED, SETTLED);
        assertThat(total()).isEqualTo(100);
        assertThat(run(pay(of100(Long.MIN_VALUE)), pay(of100(101)), pay(of100(100))))
                .containsExactly(SETTLED, OVER_LIMIT, SETTLED);
    }

    @Test
    void aChargeThatRunsAfterItsDayCountsAgainstTheNext() {
        run(pay(of100(100)));
        runAt(MIDNIGHT - 2);
        Transaction signedYesterday = pay(of100(100));

        assertThat(run(pay(of100(1)))).containsExactly(OVER_LIMIT);
        assertThat(run(signedYesterday, pay(of100(1)))).containsExactly(SETTLED, OVER_LIMIT);
    }

    @Test
    void aShortDayAndALongDayEachHaveOneAllowance() {
        assertThat(spendAllAt(0, 0, 23)).isEqualTo(SETTLED);
        assertThat(spendAllAt(22, 0, 23)).isEqualTo(OVER_LIMIT);
        assertThat(spendAllAt(23, 23, 48)).isEqualTo(SETTLED);
        assertThat(spendAllAt(47, 23, 48)).isEqualTo(OVER_LIMIT);
        assertThat(spendAllAt(48, 48, 72)).isEqualTo(SETTLED);
    }

    @Test
    void signersThatDisagreeAboutMidnightGetNoSecondAllowanceInEithersDay() {
        assertThat(spendAllAt(2, 0, 24)).isEqualTo(SETTLED);

        // A zone whose day begins later, one whose day has not begun, and one that overlaps the day that has ended.
        assertThat(spendAllAt(6, 6, 30)).isEqualTo(OVER_LIMIT);
        assertThat(spendAllAt(7, 24, 48)).isEqualTo(OVER_LIMIT);
        assertThat(spendAllAt(46, 23, 47)).isEqualTo(OVER_LIMIT);
        assertThat(spendAllAt(47, 47, 71)).isEqualTo(SETTLED);
    }

    @Test
    void aFullGroupServesItsCountersAndTakesNoOtherUntilTheirDaysAreLongOver() {
        IntStream.range(0, 32).forEach(place -> run(pay(today(7 + 256L * place, 1, 100))));
        var another = today(7 - 256, 1, 100);

        assertThat(run(pay(another), pay(of100(1)), pay(today(8, 1, 1))))
                .containsExactly(REGISTER_FULL, SETTLED, SETTLED);
        int size = ledger.register().size();
        runAt(MIDNIGHT + 26 * HOUR);
        assertThat(run(pay(today(7 - 256, 1, 100)))).containsExactly(SETTLED);
        assertThat(ledger.register().size()).isEqualTo(size);
        assertThat(ledger.register().keyLogHeads()).hasSize(1);
    }

    @Test
    void theModelAgreesOnRandomChargesOverManyDays() {
        var random = new SplittableRandom(1);
        var seen = EnumSet.noneOf(Outcome.class);
        for (int block = 0; block < 300; block++) {
            runAt(now() + 1 + random.nextInt(6_000_000));
            seen.addAll(run(Stream.generate(() -> pay(Stream.generate(() -> new Charge(
                                    128L * random.nextInt(-40, 40),
                                    random.nextInt(-5, 12),
                                    random.nextInt(60),
                                    dayOf(now() + 1, random.nextInt(10) == 0 ? random.nextInt(-30, 30) : 0)))
                            .limit(random.nextInt(4))
                            .toArray(Charge[]::new)))
                    .limit(12)
                    .toArray(Transaction[]::new)));
        }
        assertThat(seen).containsExactlyInAnyOrder(SETTLED, OVER_LIMIT, REGISTER_FULL);
    }

    /** All three times are in hours after the first midnight. */
    private Outcome spendAllAt(int hour, int begins, int ends) {
        runAt(MIDNIGHT + hour * HOUR - 1);
        return run(pay(new Charge(7, 100, 100, new ChargeDay(MIDNIGHT + begins * HOUR, MIDNIGHT + ends * HOUR))))
                .getFirst();
    }

    private Charge of100(long amount) {
        return today(7, amount, 100);
    }

    private Charge today(long counter, long amount, long limit) {
        return new Charge(counter, amount, limit, dayOf(now(), 0));
    }

    private static ChargeDay dayOf(long timeMillis, int shiftHours) {
        long beginsMillis = timeMillis - timeMillis % (24 * HOUR) + shiftHours * HOUR;
        return new ChargeDay(beginsMillis, beginsMillis + 24 * HOUR);
    }

    private long total() {
        var key = RecordKey.OfCounters.holding(0, 7);
        return DailyCounters.at(now(), key, ledger.register().get(key))
                .on(dayOf(now(), 0), 7)
                .total();
    }

    private long now() {
        return ledger.head().timeMillis();
    }

    private List<Outcome> run(Transaction... transactions) {
        return runAt(now() + 1, transactions);
    }

    private List<Outcome> runAt(long timeMillis, Transaction... transactions) {
        BlockHeader header = Fixture.after(ledger.head().header(), timeMillis);
        List<Outcome> outcomes = Fixture.resultsOf(ledger.apply(header, List.of(transactions))).stream()
                .map(Result::outcome)
                .toList();
        var moment = new ModelBlockTime(header.height(), timeMillis);
        assertThat(IntStream.range(0, transactions.length)
                        .mapToObj(place -> model.run(transactions[place].body(), moment, place)
                                .outcome()))
                .containsExactlyElementsOf(outcomes);
        assertThat(ledger.register().records()).containsExactlyInAnyOrderElementsOf(records.all(header.height()));
        return outcomes;
    }

    private Transaction pay(Charge... charges) {
        return with(1, claim(0, -1, charges));
    }

    private Transaction with(long amount, Claim claim) {
        return ClaimRulesTest.with(fixture.transfer(fixture.idAt(now()), 0, 1, amount), claim);
    }

    private Claim claim(int member, long signer, Charge... charges) {
        return ClaimRulesTest.claim(member, KeyLog.REQUESTS, signer, now(), nextKey++)
                .withCharges(List.of(charges));
    }
}
