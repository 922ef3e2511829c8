package granary.testbed.history.check;

import granary.protocol.crypto.Hash;
import granary.protocol.register.Account;
import granary.protocol.register.Asset;
import granary.protocol.register.Catalogue;
import granary.protocol.register.DailyCounters;
import granary.protocol.register.Hold;
import granary.protocol.register.KeyLogHead;
import granary.protocol.register.MemberBook;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RegisterRecord;
import granary.protocol.register.ReturnedPayment;
import granary.protocol.register.TicketUse;
import granary.testbed.history.input.RecordTable;
import granary.testbed.history.input.RunSetting;
import granary.testbed.history.input.SideRecord;
import granary.testbed.history.verdict.Promise;
import granary.testbed.history.verdict.ViolationLog;
import granary.testbed.model.ModelBlockTime;
import granary.testbed.model.ModelRules;
import granary.testbed.model.ModelState;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Runs the side load's transactions by the {@link ModelRules}, in the order of their receipts, and demands each outcome, each
 * read and the final register that follow. It runs only the blocks that some client was shown. A hold may have expired in
 * an earlier one, and the plain transfers number the entries, so those details are left to {@link RightFeeds}.
 */
public final class TradeReplay {
    public final ModelState records = new ModelState();

    private final RunSetting setting;
    private final SideRecord side;
    private final TradeOrder order;
    private final ViolationLog findings;
    private final ModelRules rules;
    private final NavigableMap<Long, Long> blockMillis = new TreeMap<>();

    public TradeReplay(RunSetting setting, SideRecord side, TradeOrder order, ViolationLog findings) {
        this.setting = setting;
        this.side = side;
        this.order = order;
        this.findings = findings;
        rules = new ModelRules(side.charter, records);
        setting.opening().register().records().values().forEach(record -> records.put(record, 0));
        gatherBlocks();
        run();
        if (order.horizon == RecordTable.NONE) {
            order.answers.stream().filter(trade -> !trade.hasOwnPlace()).forEach(this::checkNeverRan);
        } else {
            reportHorizon();
        }
        side.lookups.forEach(this::checkLookup);
        setting.closing().filter(closing -> closing.height() <= order.horizon).ifPresent(this::checkEnd);
    }

    private void reportHorizon() {
        String cause = "since an unanswered trade may have run above height " + order.horizon;
        findings.skip(Promise.RIGHT_VERDICT, "later trades, " + cause);
        findings.skip(Promise.RIGHT_READ, "later reads of the register, " + cause);
        findings.skip(Promise.RIGHT_FEED, "later entries, " + cause);
        findings.skip(Promise.ID_USED_ONCE, "trades that got no place, " + cause);
        if (setting.closing()
                .filter(closing -> closing.height() > order.horizon)
                .isPresent()) {
            findings.skip(Promise.NOTHING_LOST, "the final register, " + cause);
        }
    }

    private void gatherBlocks() {
        side.sightings().forEach(call -> note(call.block()));
        side.pages.forEach(page ->
                page.entries().forEach(entry -> note(new ModelBlockTime(entry.height(), entry.timeMillis()))));
        setting.closing().ifPresent(closing -> note(new ModelBlockTime(closing.height(), closing.timeMillis())));
    }

    private void note(ModelBlockTime block) {
        Long earlier = blockMillis.putIfAbsent(block.height(), block.timeMillis());
        if (earlier != null && earlier != block.timeMillis()) {
            findings.add(
                    Promise.ONE_TRANSFER_TO_A_PLACE, () -> "clients were shown two blocks of height " + block.height());
        }
    }

    private void run() {
        Map<Long, List<SideRecord.Trade>> byHeight = order.answers.stream()
                .filter(SideRecord.Trade::hasOwnPlace)
                .collect(Collectors.groupingBy(trade -> trade.call().height()));
        blockMillis
                .subMap(setting.opening().height(), false, order.horizon, true)
                .forEach((height, timeMillis) -> {
                    var block = new ModelBlockTime(height, timeMillis);
                    rules.sweep(block);
                    byHeight.getOrDefault(height, List.of()).forEach(trade -> run(trade, block));
                    rules.forgetEndedHolds(block);
                });
    }

    private void run(SideRecord.Trade trade, ModelBlockTime block) {
        String right = rules.isInWindow(trade.body().id(), block)
                ? rules.run(trade.body(), block, trade.position()).outcome().toString()
                : "no place, outside its window";
        if (!right.equals(trade.outcome())) {
            findings.add(
                    Promise.RIGHT_VERDICT,
                    () -> trade + " should have " + right + ": " + trade.body().operations());
        }
    }

    /** With no place of its own it expired, or lost its id to a rival, and either is known only once its window is over. */
    private void checkNeverRan(SideRecord.Trade trade) {
        boolean isUsed = rules.userOfId(trade.key()).isPresent();
        long closesMillis = trade.key().id().timeMillis() + side.charter.idWindowMillis();
        boolean mayBeOver = setting.closing()
                .map(closing -> closing.timeMillis() >= closesMillis)
                .orElse(true);
        if (!mayBeOver || !trade.outcome().equals(isUsed ? "refused:conflict" : "expired")) {
            findings.add(
                    Promise.ID_USED_ONCE,
                    () -> "%s has no place, but its id is %s and its window %s"
                            .formatted(trade, isUsed ? "used" : "unused", mayBeOver ? "over" : "open"));
        }
    }

    private void checkLookup(SideRecord.Lookup lookup) {
        long height = lookup.call().height();
        Optional<RegisterRecord> right = records.at(lookup.key(), height).flatMap(this::comparable);
        if (height <= order.horizon
                && !lookup.record().flatMap(this::comparable).equals(right)) {
            findings.add(
                    Promise.RIGHT_READ,
                    () -> lookup.call() + " has " + lookup.record() + ", but the receipts give " + right);
        }
    }

    private void checkEnd(RunSetting.Snapshot closing) {
        order.answers.stream()
                .filter(trade -> trade.hasOwnPlace() && trade.call().height() > closing.height())
                .forEach(trade -> findings.add(Promise.NOTHING_LOST, () -> trade + " lies above the final register"));
        var keys = new LinkedHashSet<>(closing.register().records().keySet());
        records.all(closing.height()).forEach(record -> keys.add(record.key()));
        for (RecordKey key : keys) {
            Optional<RegisterRecord> found =
                    Optional.ofNullable(closing.register().records().get(key)).flatMap(this::comparable);
            Optional<RegisterRecord> right = records.at(key, closing.height()).flatMap(this::comparable);
            if (!found.equals(right)) {
                findings.add(
                        Promise.NOTHING_LOST,
                        () -> "the register ends with " + found + ", but the receipts give " + right);
            }
        }
    }

    /** Without what depends on the plain transfers, or on a block that nobody may have seen. */
    private Optional<RegisterRecord> comparable(RegisterRecord record) {
        return switch (record) {
            case Account account ->
                Optional.of(new Account(
                        account.number(),
                        account.member(),
                        account.asset(),
                        account.status(),
                        account.issuer(),
                        account.keys(),
                        setting.isTraded(account.number()) ? account.balance() : 0,
                        account.held(),
                        Hash.ZERO,
                        account.issuerFlags()));
            case MemberBook book ->
                Optional.<RegisterRecord>of(
                                new MemberBook(book.member(), 0, book.accounts(), book.holds(), book.highestAccount()))
                        .filter(bare -> !bare.equals(MemberBook.empty(book.member())));
            case Hold hold
            when hold.state() == Hold.State.EXPIRED ->
                Optional.of(new Hold(hold.id(), hold.bodyHash(), hold.terms(), hold.state(), hold.remaining(), 0));
            case Hold _, Asset _, Catalogue _, DailyCounters _ -> Optional.of(record);
            case KeyLogHead _, TicketUse _, ReturnedPayment _ -> Optional.empty();
        };
    }
}
