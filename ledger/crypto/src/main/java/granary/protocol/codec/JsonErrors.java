package granary.protocol.codec;

import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonPointer;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;

/**
 * Turns a JSON parser's exception into a message that tells a user where the JSON is wrong, and how. The parser's own
 * messages are for programmers, and name its settings.
 */
public final class JsonErrors {
    private static final int MAX_FIELD_CHARS = 200;

    private JsonErrors() {}

    /**
     * Returns text such as {@code at line 2, column 9, near "transfers[3].amount": ...}. The field's name is untrusted
     * input.
     */
    public static String describe(JacksonException mistake) {
        TokenStreamLocation location = mistake.getLocation();
        String line = location == null || location.getLineNr() < 1
                ? ""
                : "at line " + location.getLineNr() + ", column " + location.getColumnNr();
        String field = fieldOf(mistake);
        String near =
                field.isEmpty() ? "" : "near \"" + field.substring(0, Math.min(field.length(), MAX_FIELD_CHARS)) + "\"";
        String place = line.isEmpty() || near.isEmpty() ? line + near : line + ", " + near;
        return (place.isEmpty() ? "" : place + ": ") + whatIsWrong(mistake);
    }

    private static String whatIsWrong(JacksonException mistake) {
        String said = String.valueOf(mistake.getOriginalMessage());
        return switch (mistake) {
            case JacksonException _
            when mistake.getCause() instanceof MalformedException cause -> String.valueOf(cause.getMessage());
            case JacksonException _ when said.startsWith("Duplicate") -> "a field is given twice";
            case JacksonException _ when said.startsWith("Trailing token") -> "something follows the end";
            case JacksonException _ when said.contains("end-of-input") -> "it ends too early";
            case JacksonException _ when said.startsWith("Invalid UTF-") -> "it is not UTF-8 text";
            case StreamConstraintsException _ -> "it is nested too deeply, or too long";
            case UnrecognizedPropertyException _ -> "that field does not belong here";
            case MismatchedInputException _ -> "a value is missing, or is of the wrong type";
            default -> "that is not how JSON is written";
        };
    }

    private static String fieldOf(JacksonException mistake) {
        var field = new StringBuilder();
        List<JacksonException.Reference> path = mistake.getPath();
        for (JacksonException.Reference step : path) {
            field.append(step.getPropertyName() == null ? "[" + step.getIndex() + "]" : "." + step.getPropertyName());
        }
        if (path.isEmpty() && mistake.processor() instanceof JsonParser parser) {
            for (JsonPointer step = parser.streamReadContext().pathAsPointer(); !step.matches(); step = step.tail()) {
                field.append(
                        step.mayMatchElement()
                                ? "[" + step.getMatchingIndex() + "]"
                                : "." + step.getMatchingProperty());
            }
        }
        return field.indexOf(".") == 0 ? field.substring(1) : field.toString();
    }
}
