package granary.execution.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.chain.BlockHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.genesis.RecordLimits;
import granary.protocol.register.RecordKey;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Origins;
import granary.protocol.transaction.Ticket;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.testbed.sim.check.ReferenceExecution;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Every block here also runs on the reference model, and on a ledger that derives its counts anew. */
class TicketRulesTest {
    private static final long HOUR = 3_600_000;

    /** Each member has 50 places for tickets, and each account 2. Even accounts are member 0's. */
    private final Fixture fixture = new Fixture(Collections.nCopies(60, 100L), 2, new RecordLimits(100, 200));

    private final Ledger ledger = fixture.open(1);
    private final ReferenceExecution model = new ReferenceExecution(fixture.genesis, fixture.opening);
    private Ledger restarted = fixture.open(2);
    private long nowMillis = Fixture.START_MILLIS;

    @Test
    void ofBodiesThatAreHoursApartOnlyTheFirstRuns() {
        Ticket ticket = ticket(10 * HOUR, 0L, 1L);
        nowMillis += 3 * HOUR;
        assertThat(use(ticket, 0, new Operation.Transfer(0, 1, 60))).isEqualTo(Outcome.SETTLED);
        nowMillis = ticket.deadlineMillis() - 1;
        assertThat(use(ticket, 0, new Operation.Transfer(0, 1, 1))).isEqualTo(Outcome.TICKET_USED);
        assertThat(isFiled(ticket)).isTrue();
        assertThat(use(ticket, 0, new Operation.Transfer(0, 1, 1))).isEqualTo(Outcome.BAD_TICKET);
        assertThat(isFiled(ticket)).isFalse();
    }

    @Test
    void aRefusalOfTheOperationsIsFinal() {
        Ticket ticket = ticket(HOUR, 0L);
        assertThat(use(ticket, 0, new Operation.Transfer(0, 1, 101))).isEqualTo(Outcome.INSUFFICIENT_FUNDS);
        assertThat(use(ticket, 0, new Operation.Transfer(0, 1, 1))).isEqualTo(Outcome.TICKET_USED);
    }

    @Test
    void onlyAPartyOrItsMemberCanUseItUp() {
        Ticket ticket = ticket(HOUR, 0L, 2L);
        assertThat(use(ticket, 4)).isEqualTo(Outcome.BAD_TICKET);
        assertThat(run(ticket, Origins.ofMember(1), List.of(-2L))).isEqualTo(Outcome.BAD_TICKET);
        assertThat(run(ticket, 2, List.of(4L))).isEqualTo(Outcome.WRONG_KEY);
        assertThat(use(new Ticket(ticket.terms(), ticket.deadlineMillis(), List.of(0L, 2L, 4L)), 4))
                .isEqualTo(Outcome.SETTLED);
        assertThat(isFiled(ticket)).isFalse();

        assertThat(run(ticket, Origins.ofMember(0), List.of(-1L))).isEqualTo(Outcome.SETTLED);
        assertThat(use(ticket, 2)).isEqualTo(Outcome.TICKET_USED);
    }

    @Test
    void aDeadlineIsAtMostADayAhead() {
        var payment = new Operation.Transfer(0, 1, 1);
        assertThat(use(ticket(24 * HOUR + 2, 0L), 0, payment)).isEqualTo(Outcome.BAD_TICKET);
        assertThat(use(ticket(24 * HOUR + 1, 0L), 0, payment)).isEqualTo(Outcome.SETTLED);
        assertThat(use(new Ticket(Hash.ZERO, Long.MAX_VALUE, List.of(0L)), 0, payment))
                .isEqualTo(Outcome.BAD_TICKET);
    }

    /** B3218. */
    @Test
    void aDraftCanBeCalledOffHoweverFarAheadItIs() {
        Ticket ticket = ticket(9000 * HOUR, 0L, 1L);
        assertThat(use(ticket, 1)).isEqualTo(Outcome.SETTLED);
        nowMillis = ticket.deadlineMillis() - HOUR;
        assertThat(use(ticket, 0, new Operation.Transfer(0, 1, 1))).isEqualTo(Outcome.TICKET_USED);
    }

    /** B3370. Its record would stay for ever, and no draft has such a deadline. */
    @Test
    void aCallOffsDeadlineFitsTheTimeOfAnId() {
        assertThat(use(ticket((1L << 48) - nowMillis, 0L), 0)).isEqualTo(Outcome.BAD_TICKET);
        assertThat(use(ticket(Long.MAX_VALUE - nowMillis, 0L), 0)).isEqualTo(Outcome.BAD_TICKET);
        assertThat(use(ticket((1L << 47), 0L), 0)).isEqualTo(Outcome.SETTLED);
    }

    @Test
    void theThirdVersionStillRefusesThat() {
        Genesis third = fixture.genesis.atVersion(ProtocolVersions.THIRD);
        var body = new TransactionBody(
                TransactionBody.networkTag(third),
                fixture.idAt(nowMillis),
                0,
                List.of(Fixture.keyOf(0)),
                List.of(),
                "",
                Bytes.EMPTY,
                null,
                ticket(24 * HOUR + 2, 0L));
        Ledger old = Ledger.open(third, fixture.opening, 1);

        ExecutedBlock block =
                old.apply(Fixture.after(old.head().header(), nowMillis + 1), List.of(Fixture.unsigned(body)));

        assertThat(Fixture.resultsOf(block).getFirst().outcome()).isEqualTo(Outcome.BAD_TICKET);
    }

    @Test
    void customersEarlyCallOffsLeaveRoomForTheDaysDrafts() {
        assertThat(LongStream.range(0, 20).mapToObj(half -> use(ticket(9000 * HOUR, 2 * half), 2 * half)))
                .filteredOn(Outcome.SETTLED::equals)
                .hasSize(12);
        assertThat(use(ticket(HOUR, 50L), 50)).isEqualTo(Outcome.SETTLED);
        assertThat(run(ticket(9000 * HOUR, 50L), Origins.ofMember(0), List.of(-1L)))
                .isEqualTo(Outcome.SETTLED);
    }

    @Test
    void customersCannotTakeTheirMembersPlacesAndDeadlinesFreeThem() {
        var settled = new ArrayList<Long>();
        for (long account = 0; account < 60; account += 2) {
            for (int i = 0; i < 3; i++) {
                if (use(ticket(HOUR, account), account) == Outcome.SETTLED) {
                    settled.add(account);
                }
            }
        }
        assertThat(settled).hasSize(25).startsWith(0L, 0L, 2L);
        for (int i = 0; i < 25; i++) {
            assertThat(run(ticket(HOUR, 0L), 0, List.of(0L, -1L))).isEqualTo(Outcome.SETTLED);
        }
        Ticket late = ticket(3 * HOUR, 0L);
        assertThat(run(late, 0, List.of(0L, -1L))).isEqualTo(Outcome.TICKETS_FULL);
        nowMillis += 2 * HOUR;
        assertThat(use(ticket(HOUR, 1L), 1)).isEqualTo(Outcome.SETTLED);
        assertThat(use(late, 0)).isEqualTo(Outcome.SETTLED);
    }

    @Test
    void aTicketTakesThePlaceOfAnEndedHold() {
        for (int i = 0; i < 205; i++) {
            run(null, 0, List.of(0L), new Operation.PlaceHold(0, 1, 1, 0, 0, nowMillis + 1));
        }
        run(null, 0, List.of(0L), new Operation.Transfer(0, 1, 1));
        int records = ledger.register().size();

        assertThat(use(ticket(HOUR, 0L), 0)).isEqualTo(Outcome.SETTLED);
        assertThat(ledger.register().size()).isEqualTo(records);
    }

    private Ticket ticket(long aheadMillis, Long... parties) {
        return new Ticket(Hash.ZERO, nowMillis + aheadMillis, List.of(parties));
    }

    private boolean isFiled(Ticket ticket) {
        return ledger.register()
                .records()
                .anyMatch(record -> record.key().equals(new RecordKey.OfTicket(ticket.name())));
    }

    private Outcome use(Ticket ticket, long account, Operation... operations) {
        return run(ticket, account, List.of(account), operations);
    }

    private Outcome run(@Nullable Ticket ticket, long origin, List<Long> signers, Operation... operations) {
        var body = new TransactionBody(
                TransactionBody.networkTag(fixture.genesis),
                fixture.idAt(++nowMillis),
                origin,
                signers.stream().map(Fixture::keyOf).toList(),
                List.of(operations),
                "",
                Bytes.EMPTY,
                null,
                ticket);
        List<Transaction> transactions = List.of(Fixture.unsigned(body));
        BlockHeader header = Fixture.after(ledger.head().header(), nowMillis);
        restarted = new Ledger(
                fixture.genesis, restarted.head(), restarted.register(), restarted.window(), restarted.keys());

        ExecutedBlock block = ledger.apply(header, transactions);
        model.run(header, transactions);

        assertThat(block.attestation())
                .isEqualTo(model.attestationOf(header))
                .isEqualTo(restarted.apply(header, transactions).attestation());
        assertThat(body.version()).isEqualTo(ticket == null ? 2 : 3);
        return Fixture.resultsOf(block).getFirst().outcome();
    }
}
