package granary.cli.ending;

import granary.client.trade.TradeException;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.SignerUnavailableException;
import granary.protocol.genesis.InactiveVersionException;
import granary.protocol.genesis.ReleaseTooOldException;
import granary.protocol.port.DiskDamagedException;
import granary.runtime.SetupException;
import java.util.Optional;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Why a command stopped, as its caller is told. */
record CommandFailure(String error, Kind kind, ObjectNode details) {
    enum Kind {
        /** The usage or the input is bad. */
        MISTAKE("after-correction"),
        /** The machine or its folder needs attention, and the command may have done some of its work. */
        OBSTACLE("after-correction"),
        UNANSWERED("same");

        private final String retry;

        Kind(String retry) {
            this.retry = retry;
        }
    }

    CommandFailure(String error, Kind kind) {
        this(error, kind, JsonNodeFactory.instance.objectNode());
    }

    /** Returns empty for an error that nobody foresaw. */
    static Optional<CommandFailure> foreseen(Exception problem) {
        String error = String.valueOf(problem.getMessage());
        return Optional.ofNullable(
                switch (problem) {
                    case SetupException.Unwritten _ -> new CommandFailure(error, Kind.OBSTACLE);
                    case SetupException _, MalformedException _ -> new CommandFailure(error, Kind.MISTAKE);
                    case ReleaseTooOldException _ -> because("release-too-old", error, Kind.MISTAKE);
                    case InactiveVersionException _ -> because("inactive-version", error, Kind.MISTAKE);
                    case SignerUnavailableException _ -> because("signer-unavailable", error, Kind.UNANSWERED);
                    case TradeException objection ->
                        because(
                                objection.reason().toString(),
                                error,
                                objection.reason() == TradeException.Reason.UNANSWERED
                                        ? Kind.UNANSWERED
                                        : Kind.MISTAKE);
                    case UnfinishedException unfinished ->
                        new CommandFailure(error, Kind.OBSTACLE, unfinished.result());
                    case DiskDamagedException _ ->
                        new CommandFailure(
                                "data in this command's folder is damaged: %s. If it is a journal of release 0.2, restore any copy of it, or move it away"
                                        .formatted(error),
                                Kind.OBSTACLE);
                    default -> null;
                });
    }

    ObjectNode toJson() {
        return details.deepCopy().put("error", error).put("retry", kind.retry);
    }

    private static CommandFailure because(String reason, String error, Kind kind) {
        return new CommandFailure(
                error, kind, JsonNodeFactory.instance.objectNode().put("reason", reason));
    }
}
