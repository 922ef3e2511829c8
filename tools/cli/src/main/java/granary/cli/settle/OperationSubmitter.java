package granary.cli.settle;

import granary.cli.ending.Ending;
import granary.cli.ending.OptionalName;
import granary.cli.folder.ClientSession;
import granary.cli.folder.KeyNames;
import granary.cli.folder.LedgerAccess;
import granary.cli.terminal.CommandDeadline;
import granary.cli.terminal.CommonOptions;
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
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
final class OperationSubmitter implements OptionalName {
    /** A retry may differ in these options, since they do not change what is asked of the ledger. */
    private static final Set<String> INCIDENTAL =
            Set.of("--dir", "--json", "--id", "--timeout", "--receipt", "--executor");

    /** A UUID, or most of one. */
    private static final Pattern LIKE_AN_ID = Pattern.compile("\\p{XDigit}{4}-\\p{XDigit}{4}-|^\\p{XDigit}{32}$");

    /** A whole UUID of another version is no slip of the keyboard, and nothing can have been sent under it. */
    private static final Pattern OTHER_UUID =
            Pattern.compile("\\p{XDigit}{8}-\\p{XDigit}{4}-[0-68]\\p{XDigit}{3}-\\p{XDigit}{4}-\\p{XDigit}{12}");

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
    public boolean mayBeNamed(List<String> misread) {
        return Stream.concat(Stream.ofNullable(givenId), misread.stream())
                .anyMatch(word -> LIKE_AN_ID.matcher(word).find()
                        && !OTHER_UUID.matcher(word).matches());
    }

    /** Submits or drafts an operation, which is given in the form that {@link OperationJson} reads. */
    Ending run(CommonOptions common, Function<Context, ObjectNode> operation) {
        try (LedgerAccess ledger = LedgerAccess.open(common.dir());
                var session = new ClientSession(ledger, ledger.defaultMember())) {
            return run(common, ledger, session, operation);
        }
    }

    Ending run(
            CommonOptions common, LedgerAccess ledger, ClientSession session, Function<Context, ObjectNode> operation) {
        if (draftFile == null) {
            return send(common, ledger, session, context -> signed(context, operation));
        }
        if (receiptFile != null) {
            throw new SetupException("a draft has no receipt yet. Give --receipt to 'trade submit'");
        }
        ProofBundle proofBundle = session.proofBundle(timeout.deadline());
        TransactionId id = id(ledger, () -> DraftOptions.nowMillis(proofBundle));
        var context = new Context(ledger, proofBundle, id, new KeyNames(common));
        DraftFiles.create(common, draft(context, operation), draftFile);
        return Ending.DONE;
    }

    Ending send(CommonOptions common, LedgerAccess ledger, ClientSession session, Function<Context, SignedOrder> make) {
        CommandDeadline deadline = timeout.deadline();
        // The id must be known even if the ledger does not answer.
        TransactionId id = id(ledger, System::currentTimeMillis);

        var delivery = new OrderSubmitter(common, ledger, receiptFile, "repeat this command with --id " + id);
        var context = new Context(ledger, session.proofBundle(deadline), id, new KeyNames(common));
        try {
            requireSendable(id.opensMillis(ledger.genesis().timing()), session, deadline);
            var sent = new SentOrders(ledger.dir());
            SignedOrder order = sent.keptOr(id, request(), () -> make.apply(context));
            session.prepareToSend(order.transaction());
            var rivals = new RivalCheck(session, deadline);
            return delivery.send(
                    order,
                    session,
                    deadline,
                    refusal -> givenId == null || rivals.noneDidTheSame(refusal, sent.otherThan(request(), order)));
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

    private String request() {
        return command.args().stream()
                .filter(arg -> !(arg instanceof OptionSpec option && INCIDENTAL.contains(option.longestName())))
                .filter(arg -> !arg.originalStringValues().isEmpty())
                .map(arg -> (arg instanceof OptionSpec option ? option.longestName() : "") + arg.originalStringValues())
                .sorted()
                .collect(Collectors.joining(" ", command.name() + " ", ""));
    }

    private TransactionId id(LedgerAccess ledger, LongSupplier nowMillis) {
        if (givenId != null && drafting.hasTimes()) {
            throw new SetupException("an id holds its own time, so give either --id or --at and --until");
        }
        String text = givenId;
        return text == null
                ? drafting.newId(ledger.genesis(), nowMillis.getAsLong())
                : MalformedException.naming("--id", () -> TransactionId.parse(text));
    }

    private void requireSendable(long opensMillis, ClientSession session, CommandDeadline deadline) {
        if (drafting.hasTimes()) {
            throw new SetupException(
                    "--at is for drafts, and so is --until. Add --draft FILE, and later: granary trade submit FILE --wait");
        }
        if (session.millisUntil(opensMillis, deadline) > timeout.duration().toMillis()) {
            throw new SetupException(
                    "the id's time is in the future, so it cannot be sent before " + Instant.ofEpochMilli(opensMillis));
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
            String keys = signed.missing().stream().map(signed::nameOf).collect(Collectors.joining(", or the "));
            throw new TradeException(
                    TradeException.Reason.MISSING_SIGNER, missing(keys).getMessage() + signed.consentAdvice());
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
