package granary.gateway.api;

import granary.backoffice.files.EndToEndState;
import granary.backoffice.files.FileEnquiry;
import granary.backoffice.files.FileLog;
import granary.backoffice.files.FilePayer;
import granary.backoffice.files.KeyState;
import granary.backoffice.files.Mandate;
import granary.backoffice.files.MessageState;
import granary.backoffice.iso20022.IbanTable;
import granary.backoffice.iso20022.Pain001;
import granary.backoffice.iso20022.Pain002;
import granary.backoffice.iso20022.PaymentInitiation;
import granary.backoffice.iso20022.StatusReport;
import granary.client.answer.Answer;
import granary.client.interbank.RouteFile;
import granary.client.sign.Wallet;
import granary.gateway.http.ApiCall;
import granary.gateway.http.Json;
import granary.gateway.http.MemoryCosts;
import granary.gateway.http.Problem;
import granary.gateway.http.RequestAdmission;
import granary.gateway.http.RequestClass;
import granary.gateway.http.RouteGroup;
import granary.protocol.keys.Claim;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import io.javalin.config.RoutesConfig;
import java.math.BigDecimal;
import java.net.URI;
import java.nio.charset.Charset;
import java.time.Clock;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.eclipse.jetty.http.HttpField;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The HTTP routes that pay an ISO 20022 {@code pain.001} file and answer with a {@code pain.002}, and that look up or
 * cancel a message id or an end-to-end id. A token's ceilings apply to the whole file as one request.
 */
public record PaymentFileRoutes(
        GatewayServices services, Wallet wallet, Supplier<IbanTable> ibans, RouteFile routeFile, FileLog log)
        implements RouteGroup {
    private static final String MESSAGE = "/v1/payment-files/<message_id>";
    private static final String PAYMENT = "/v1/accounts/{number}/end-to-end-ids/<end_to_end_id>";

    private record TokenMandate(ApiCall call, PaymentGate gate) implements Mandate {
        @Override
        public void requireDebtor(long account) {
            call.grant().requireAccount(account);
        }

        @Override
        public void requireEveryDebtor() {
            call.grant().requireEveryAccount();
        }

        @Override
        public void spend(long account, AssetId asset, BigDecimal amount) {
            var _ = gate.admit(account, asset, amount);
        }

        @Override
        public Claim charge(Claim claim, AssetId asset, BigDecimal amount, TransactionId id) {
            return gate.charge(new PaymentGate.Admitted(Map.of(asset, amount)), claim, id);
        }

        @Override
        public void makeRoomFor(int payments) {
            call.share().hold(MemoryCosts.ofDeciding(payments));
        }

        @Override
        public void waitFor(URI owner) {
            call.share().waitFor(owner);
        }

        @Override
        public void signed(List<TransactionKey> transactions) {
            call.logSignatures(transactions);
        }

        /** Taking a message id or rejecting a payment is as final as paying, and the body may have been slow. */
        @Override
        public void requireInForce() {
            call.requireStillAdmitted();
            call.beginSending();
        }

        @Override
        public void answered(Answer answer) {
            call.count(answer);
        }
    }

    @Override
    public void addTo(RoutesConfig routes, RequestAdmission admission) {
        routes.post("/v1/payment-files", admission.admit(RequestClass.FILES, this::pay, "wait"));
        routes.get(MESSAGE, admission.admit(RequestClass.LISTING, this::message, "wait"));
        routes.get(PAYMENT, admission.admit(RequestClass.READING, this::payment, "wait"));
        // A cancellation must not queue behind the files that it is to end.
        routes.delete(MESSAGE, admission.admit(RequestClass.SIGNING, this::cancelMessage, "wait"));
        routes.delete(PAYMENT, admission.admit(RequestClass.SIGNING, this::cancelPayment, "wait"));
    }

    private void pay(ApiCall call) {
        PaymentInitiation file = read(call);
        call.requireStillAdmitted();
        StatusReport report = new FilePayer(
                        log,
                        services.client(),
                        wallet,
                        ibans.get(),
                        routeFile.read(),
                        new TokenMandate(call, new PaymentGate(services, call)),
                        Clock.system(ZoneId.systemDefault()),
                        call::timeLeft)
                .pay(file);
        if (!report.isFinal()) {
            call.markUnknown();
        }
        call.streamXml(Pain002.of(report, System.currentTimeMillis()));
    }

    private static PaymentInitiation read(ApiCall call) {
        var kept = new AtomicReference<>(new Pain001.Size(0, 0, 0));
        PaymentInitiation file = call.streamedBody(xml -> Pain001.read(xml, charsetOf(call), size -> {
            kept.set(size);
            call.share().hold(MemoryCosts.ofReadingFile(size));
        }));
        call.share().hold(MemoryCosts.ofPayingFile(Objects.requireNonNull(kept.get())));
        return file;
    }

    private static Optional<Charset> charsetOf(ApiCall call) {
        var parameters = new TreeMap<String, String>(String.CASE_INSENSITIVE_ORDER);
        try {
            var _ = HttpField.getValueParameters(call.context().header("Content-Type"), parameters);
            return Optional.ofNullable(parameters.get("charset")).map(Charset::forName);
        } catch (IllegalArgumentException _) {
            // A name such as 'binary' contradicts nothing.
            return Optional.empty();
        }
    }

    private void message(ApiCall call) {
        MessageState found = enquiry(call).message(call.nameInPath("message_id"));
        answerIfUsed(call, found.state(), tree(found.toJson()), "no file has used this MsgId");
    }

    private void payment(ApiCall call) {
        EndToEndState found = enquiry(call).payment(call.pathNumber("number"), call.nameInPath("end_to_end_id"));
        answerIfUsed(call, found.state(), tree(found.toJson()), "no file has paid this EndToEndId");
    }

    private void cancelMessage(ApiCall call) {
        MessageState found = enquiry(call).cancelMessage(call.nameInPath("message_id"));
        answerIfCancelled(call, found.showsCancellation(), "file", tree(found.toJson()));
    }

    private void cancelPayment(ApiCall call) {
        EndToEndState found = enquiry(call).cancelPayment(call.pathNumber("number"), call.nameInPath("end_to_end_id"));
        answerIfCancelled(call, found.state() == KeyState.CANCELLED, "end_to_end", tree(found.toJson()));
    }

    private FileEnquiry enquiry(ApiCall call) {
        return new FileEnquiry(
                log, ibans.get(), new TokenMandate(call, new PaymentGate(services, call)), call::timeLeft);
    }

    private static JsonNode tree(Map<String, Object> found) {
        ObjectNode json = Json.object();
        found.forEach(json::putPOJO);
        return json;
    }

    private static void answerIfUsed(ApiCall call, KeyState state, JsonNode found, String otherwise) {
        if (state == KeyState.UNUSED) {
            throw Problem.NOT_FOUND.because(otherwise).with("height", found.get("height"));
        }
        call.answer(found);
    }

    private static void answerIfCancelled(ApiCall call, boolean cancelled, String name, JsonNode found) {
        if (!cancelled) {
            throw Problem.KEY_USED.because("nothing was left to cancel").with(name, found);
        }
        call.answer(found);
    }
}
