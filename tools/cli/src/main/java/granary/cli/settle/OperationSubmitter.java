package granary.cli.settle;

import granary.cli.folder.ClientSession;
import granary.cli.folder.KeyNames;
import granary.cli.folder.LedgerAccess;
import granary.cli.terminal.CommandDeadline;
import granary.cli.terminal.CommonOptions;
import granary.cli.terminal.Resumable;
import granary.cli.terminal.TimeoutOption;
import granary.cli.terminal.UserFiles;
import granary.client.trade.Draft;
import granary.client.trade.OperationJson;
import granary.client.trade.ProofBundle;
import granary.client.trade.TradeException;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Signer;
import granary.protocol.transaction.TransactionId;
import granary.runtime.SetupException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Signs and submits a command's one operation, or writes it as a draft. It holds the options that such commands share.
 */
final class OperationSubmitter implements Resumable {
    /** A retry may differ in these options, since they do not change what is asked of the ledger. */
    private static final Set<String> INCIDENTAL =
            Set.of("--dir", "--json", "--id", "--timeout", "--receipt", "--executor");

    /** The ledger, records, id and keys from which a command builds its operation. */
    record Context(LedgerAccess ledger, ProofBundle proofBundle, TransactionId id, KeyNames names) {}

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Option(
            names = "--id",
            paramLabel = "UUID",
            description = "A UUIDv7. Giving one again is a retry, and never acts twice.")
    private @Nullable String givenId;

    @Option(
            names = "--key",
            paramLabel = "KEY",
            description = "A key to sign with besides the folder's: a name or a file. Repeatable.")
    private List<String> keys = new ArrayList<>();

    @Option(names = "--receipt", paramLabel = "FILE", description = "Write the receipt here, as JSON.")
    private @Nullable Path receiptFile;

    @Option(
            names = "--draft",
            paramLabel = "FILE",
            description = "Send nothing. Write a draft for 'trade sign' and 'trade submit'.")
    private @Nullable Path draftFile;

    @Mixin
    private DraftOptions drafting;

    @Mixin
    private TimeoutOption timeout;

    static ObjectNode operation(String type) {
        return JsonNodeFactory.instance.objectNode().put("type", type);
    }

    @Override
    public boolean mayResume(Path dir) {
        return wellFormedId().filter(new SentOrders(dir)::mayHave).isPresent();
    }

    /** Any folder may have sent something under a given id, and this one's record of it may have been removed. */
    @Override
    public boolean mayResumeUnrecorded(Path dir) {
        return draftFile == null && wellFormedId().isPresent();
    }

    /** Returns the error for an order that no try can have sent as it stands. Only this folder's record then counts. */
    SetupException neverSendable(CommonOptions common, String why) {
        common.sending().earlierTryMayHaveSent(mayResume(common.dir()));
        return new SetupException(why);
    }

    /** Submits or drafts an operation, which is given in the form that {@link OperationJson} reads. */
    int run(CommonOptions common, Function<Context, ObjectNode> operation) {
        try (LedgerAccess ledger = LedgerAccess.open(common.dir());
                var session = new ClientSession(ledger, ledger.defaultMember())) {
            return run(common, ledger, session, operation);
        }
    }

    int run(CommonOptions common, LedgerAccess ledger, ClientSession session, Function<Context, ObjectNode> operation) {
        if (draftFile == null) {
            return send(common, ledger, session, context -> signed(context, operation));
        }
        if (receiptFile != null) {
            throw new SetupException("a draft has no receipt yet. Give --receipt to 'trade submit'");
        }
        var context = new Context(ledger, session.proofBundle(timeout.deadline()), id(ledger), new KeyNames(common));
        return DraftFiles.create(common, draft(context, operation), draftFile);
    }

    int send(CommonOptions common, LedgerAccess ledger, ClientSession session, Function<Context, SignedOrder> make) {
        CommandDeadline deadline = timeout.deadline();
        TransactionId id = id(ledger);
        requireSendable(common, id, ledger);
        var delivery = new OrderSubmitter(common, ledger, receiptFile, "repeat this command with --id " + id);
        var context = new Context(ledger, session.proofBundle(deadline), id, new KeyNames(common));
        try {
            return delivery.send(sentOr(context, () -> make.apply(context)), session, deadline);
        } catch (TradeException e) {
            if (e.reason() == TradeException.Reason.UNANSWERED) {
                return delivery.unanswered(id);
            }
            throw e;
        }
    }

    SignedOrder signed(Context context, Function<Context, ObjectNode> operation) {
        return sign(draft(context, operation), context);
    }

    boolean isDrafting() {
        return draftFile != null;
    }

    DraftOptions drafting() {
        return drafting;
    }

    List<Signer> givenKeys(KeyNames names) {
        return names.signers(keys);
    }

    /**
     * Returns the stored order if this is a retry, and otherwise makes one. A different request under a stored id still
     * goes to the ledger, which knows whether that id was used.
     */
    private SignedOrder sentOr(Context context, Supplier<SignedOrder> make) {
        var sent = new SentOrders(context.ledger().dir());
        Optional<SentOrders.Sent> earlier = sent.find(context.id());
        if (earlier.isPresent() && earlier.get().request().equals(request())) {
            return earlier.get().order();
        }
        SignedOrder order = make.get();
        if (earlier.isEmpty()) {
            sent.keep(request(), order);
        }
        return order;
    }

    private String request() {
        return command.args().stream()
                .filter(arg -> !(arg instanceof OptionSpec option && INCIDENTAL.contains(option.longestName())))
                .filter(arg -> !arg.originalStringValues().isEmpty())
                .map(arg -> (arg instanceof OptionSpec option ? option.longestName() : "") + arg.originalStringValues())
                .sorted()
                .collect(Collectors.joining(" ", command.name() + " ", ""));
    }

    private Optional<TransactionId> wellFormedId() {
        try {
            return Optional.ofNullable(givenId).map(TransactionId::parse);
        } catch (MalformedException _) {
            return Optional.empty();
        }
    }

    private TransactionId id(LedgerAccess ledger) {
        if (givenId != null && drafting.liesAhead()) {
            throw new SetupException("an id holds its own time, so give either --id or --at");
        }
        String text = givenId;
        return text == null
                ? drafting.newId(ledger.genesis())
                : MalformedException.naming("--id", () -> TransactionId.parse(text));
    }

    private void requireSendable(CommonOptions common, TransactionId id, LedgerAccess ledger) {
        if (drafting.liesAhead()) {
            throw new SetupException(
                    "--at is for drafts. Add --draft FILE, and later: granary trade submit FILE --wait");
        }
        if (id.opensMillis(ledger.genesis().timing())
                > System.currentTimeMillis() + timeout.duration().toMillis()) {
            throw neverSendable(
                    common,
                    "the id's time, %s, is in the future, so it cannot be sent yet"
                            .formatted(Instant.ofEpochMilli(id.timeMillis())));
        }
        if (receiptFile != null) {
            UserFiles.requireWritable(receiptFile);
        }
    }

    private Draft draft(Context context, Function<Context, ObjectNode> operation) {
        var list = JsonNodeFactory.instance.arrayNode().add(operation.apply(context));
        return drafting.draft(
                context.id(),
                OperationJson.read(list, context.proofBundle()),
                context.proofBundle(),
                context.ledger().wallet(),
                context.names(),
                givenKeys(context.names()).stream().map(Signer::publicKey).toList());
    }

    private SignedOrder sign(Draft draft, Context context) {
        Draft signed = draft.signedBy(givenKeys(context.names()))
                .signedBy(context.ledger().wallet());
        if (!signed.missing().isEmpty()) {
            throw missing(signed.missing().stream().map(signed::nameOf).collect(Collectors.joining(", or the ")));
        }
        return SignedOrder.of(signed);
    }

    static TradeException missing(String what) {
        return new TradeException(
                TradeException.Reason.MISSING_SIGNER,
                "this folder does not have the %s. Give --key FILE, or write --draft FILE for others to sign"
                        .formatted(what));
    }
}
