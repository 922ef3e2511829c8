package granary.gateway.http;

import tools.jackson.databind.node.ObjectNode;

/** One entry of the {@link ErrorCatalogue}: an error's code, HTTP status, retry advice and title. */
public record ProblemType(String code, int status, RetryAdvice retry, String title) {
    public ObjectNode toJson() {
        return Json.object()
                .put("type", "/v1/errors#" + code)
                .put("code", code)
                .put("status", status)
                .put("title", title)
                .put("retry", retry.toString());
    }
}
