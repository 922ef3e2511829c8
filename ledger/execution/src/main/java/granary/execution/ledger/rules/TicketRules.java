package granary.execution.ledger.rules;

import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.register.TicketUse;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.Origins;
import granary.protocol.transaction.Ticket;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.Supplier;

/** The rule that of all the bodies with one {@link Ticket}, only the first runs. */
public final class TicketRules {
    /** How far ahead a ticket's deadline may be when it is used, unless version 4 or later calls it off. Its use takes a place until then. */
    static final long MAX_AHEAD_MILLIS = 24 * 3_600_000L;

    private TicketRules() {}

    /**
     * Runs the operations if the ticket is free. The origin must have signed. The ticket is then used whatever their outcome, so a
     * refusal is as final for a series of bodies as it is for one.
     */
    public static Outcome run(
            VerifiedTransaction transaction,
            Ticket ticket,
            long ledgerMillis,
            WorkingState state,
            Supplier<Outcome> operations) {
        long origin = transaction.key().origin();
        OptionalInt asMember = Origins.member(origin, state.epoch());
        int member = asMember.orElseGet(
                () -> Objects.requireNonNull(state.account(origin)).member());
        boolean isParty =
                ticket.parties().contains(origin) || (asMember.isPresent() && managesAny(member, ticket, state));
        boolean isEarly = ticket.deadlineMillis() > ledgerMillis + MAX_AHEAD_MILLIS;
        boolean mayBeEarly = transaction.operations().isEmpty()
                && state.epoch().version() >= ProtocolVersions.FOURTH
                && ticket.deadlineMillis() <= Ticket.LATEST_DEADLINE_MILLIS;
        if (!isParty || ticket.deadlineMillis() < ledgerMillis || (isEarly && !mayBeEarly)) {
            return Outcome.BAD_TICKET;
        }
        var use = new TicketUse(ticket.name(), ticket.deadlineMillis(), member, transaction.key());
        if (state.get(use.key()) != null) {
            return Outcome.TICKET_USED;
        }
        if (!hasPlace(transaction, member, isEarly, state)) {
            return Outcome.TICKETS_FULL;
        }
        state.put(use);
        return operations.get();
    }

    private static boolean managesAny(int member, Ticket ticket, WorkingState state) {
        return ticket.parties().stream()
                .map(state::account)
                .anyMatch(account -> account != null && account.member() == member);
    }

    /**
     * As with holds, customers cannot use up the places: half are always the member's to give. An early call-off may keep its
     * place for years, so customers get only a quarter for those.
     */
    private static boolean hasPlace(VerifiedTransaction transaction, int member, boolean isEarly, WorkingState state) {
        int places = state.epoch().capacity().limitsOf(member).tickets();
        UsedTickets used = state.tickets();
        if (transaction.isSignedByMember(member, state.epoch())) {
            return used.ofMember(member) < places;
        }
        return used.ofMember(member) < places / (isEarly ? 4 : 2)
                && used.ofOrigin(transaction.key().origin()) < Math.ceilDiv(places, 25);
    }
}
