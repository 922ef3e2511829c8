package granary.cli.pay;

import granary.backoffice.files.FileLog;
import granary.backoffice.files.FilePayer;
import granary.backoffice.files.Mandate;
import granary.backoffice.iso20022.IbanTable;
import granary.backoffice.iso20022.Pain001;
import granary.backoffice.iso20022.Pain002;
import granary.backoffice.iso20022.PaymentInitiation;
import granary.backoffice.iso20022.PaymentStatus;
import granary.backoffice.iso20022.StatusReport;
import granary.cli.ending.Ending;
import granary.cli.ending.ResultFile;
import granary.cli.folder.ClientSession;
import granary.cli.folder.KeyNames;
import granary.cli.folder.LedgerAccess;
import granary.cli.terminal.CommonOptions;
import granary.client.interbank.RouteFile;
import granary.client.keys.PaymentKeys;
import granary.protocol.codec.MalformedException;
import granary.protocol.keys.KeyLog;
import granary.runtime.SetupException;
import granary.runtime.monitor.PrintableText;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Clock;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Runs the {@code pay} command for an ISO 20022 {@code pain.001} file, and reports each payment's status. */
final class PaymentInitiationRun {
    private static final int MOST_REJECTIONS_LISTED = 20;

    private static final int MAX_LINE_CHARS = 300;

    private final PayCommand options;
    private final CommonOptions common;

    private record RejectedPayment(String end_to_end_id, String code, String detail) {}

    PaymentInitiationRun(PayCommand options) {
        this.options = options;
        common = options.common;
    }

    Ending call() throws IOException {
        try (LedgerAccess ledger = LedgerAccess.open(common.dir());
                var session = new ClientSession(ledger, ledger.defaultMember())) {
            return pay(read(), ledger, session);
        }
    }

    private Ending pay(PaymentInitiation file, LedgerAccess ledger, ClientSession session) throws IOException {
        options.requireWritableReport();
        var payer = new FilePayer(
                new FileLog(session.paymentKeys(KeyLog.FILES, options.timeout.duration(), common::progress)),
                session.client(),
                ledger.wallet().with(new KeyNames(common).signers(options.keys)),
                IbanTable.read(common.dir().resolve(IbanTable.FILE)),
                new RouteFile(common.dir()).read(),
                Mandate.UNLIMITED,
                Clock.system(ZoneId.systemDefault()),
                PaymentKeys.within(options.timeout.duration()));
        StatusReport report = options.onlyCheck ? payer.check(file) : payer.pay(file);
        session.rememberOrWarn(report.height(), common::progress);
        print(report, ledger);
        if (!options.onlyCheck) {
            return Ending.of(report);
        }
        return report.rejection().isEmpty() && rejected(report).isEmpty() ? Ending.DONE : Ending.UNKNOWN;
    }

    private PaymentInitiation read() {
        try (var in = Files.newInputStream(options.file)) {
            Pain001.requireLength(Files.size(options.file));
            return Pain001.read(in, Optional.empty(), _ -> {});
        } catch (MalformedException e) {
            throw new SetupException(options.file + ": " + e.getMessage(), e);
        } catch (IOException e) {
            throw SetupException.unreadable(options.file, e);
        }
    }

    private void print(StatusReport report, LedgerAccess ledger) {
        List<RejectedPayment> rejected = rejected(report);
        List<RejectedPayment> left = objections(report, this::isLeft);
        long pending = report.count(PaymentStatus.Pending.class);
        var json = new LinkedHashMap<String, Object>();
        json.put("message_id", report.file().messageId());
        json.put("status", report.code());
        json.put("payments", report.file().transfers().size());
        json.put("settled", report.count(PaymentStatus.Settled.class));
        json.put("pending", pending + left.size());
        json.put("left", left);
        json.put("rejected", rejected);
        report.rejection().ifPresent(rejection -> json.put("file_rejected", rejection));

        var lines = new ArrayList<String>();
        lines.add(headline(report));
        lines.addAll(listed(rejected));
        if (!left.isEmpty()) {
            lines.add(
                    "%,d are pending, because this folder cannot pay them. Add what it lacks and pay this same file again, or cancel the file."
                            .formatted(left.size()));
            lines.addAll(listed(left));
        }
        if (pending > 0) {
            lines.add("%,d are pending. Pay this same file again: nobody is paid twice.".formatted(pending));
            lines.add(ClientSession.advice(ledger));
        }
        lines.replaceAll(line -> PrintableText.of(line, MAX_LINE_CHARS));
        String words = String.join("\n", lines);
        ResultFile.write(
                options.reportFile,
                out -> Pain002.of(report, System.currentTimeMillis()).writeTo(out),
                json,
                words);
        common.print(json, words);
    }

    private static List<String> listed(List<RejectedPayment> payments) {
        var lines = new ArrayList<String>();
        payments.stream()
                .limit(MOST_REJECTIONS_LISTED)
                .forEach(payment ->
                        lines.add("  %s: %s: %s".formatted(payment.end_to_end_id, payment.code, payment.detail)));
        if (payments.size() > MOST_REJECTIONS_LISTED) {
            lines.add("  and %,d more, which --report lists.".formatted(payments.size() - MOST_REJECTIONS_LISTED));
        }
        return lines;
    }

    private String headline(StatusReport report) {
        long acceptable = report.count(PaymentStatus.Acceptable.class);
        return report.rejection()
                .map(rejection -> "The file is rejected, and nothing was signed for it. " + rejection + ".")
                .orElse("%s: %,d of %,d payments %s, and %,d %s."
                        .formatted(
                                report.file().messageId(),
                                acceptable + report.count(PaymentStatus.Settled.class),
                                report.statuses().size(),
                                acceptable > 0 ? "would be signed" : "are settled",
                                rejected(report).size(),
                                options.onlyCheck ? "would not be paid" : "rejected"));
    }

    private boolean isLeft(PaymentStatus status) {
        return !options.onlyCheck && status instanceof PaymentStatus.Unacceptable;
    }

    private List<RejectedPayment> rejected(StatusReport report) {
        return objections(report, status -> !isLeft(status));
    }

    private static List<RejectedPayment> objections(StatusReport report, Predicate<PaymentStatus> wanted) {
        var rejected = new ArrayList<RejectedPayment>();
        for (int place = 0; place < report.statuses().size(); place++) {
            String id = report.file().transfers().get(place).endToEndId();
            Optional.of(report.statuses().get(place))
                    .filter(wanted)
                    .flatMap(PaymentStatus::objection)
                    .ifPresent(why -> rejected.add(new RejectedPayment(id, why.code(), why.detail())));
        }
        return rejected;
    }
}
