package dev.vatline.gateway.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Failure;
import dev.vatline.api.Failure.Certainty;
import dev.vatline.gateway.web.HttpReply;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CallAnswerTest {
    @ParameterizedTest
    @CsvSource({"Abandoned, 502", "ConnectionCut, 502", "TooLarge, 410", "ValueTooLarge, 410"})
    void aCallWhoseReferencesCouldNotBeKeptIsNotSaidNotToHaveRun(String type, int status) {
        var reply = (HttpReply.Content) CallAnswer.showUnkept(new Failure(Certainty.NOT_RUN, type, "", "kernel"));

        assertThat(reply.status()).isEqualTo(status);
        assertThat(reply.body()).asString().contains("UNKNOWN", "the call has run");
    }

    /** The host that took the request has run, so whatever stops it from reaching the key's shard comes as thrown. */
    @ParameterizedTest
    @CsvSource({
        "Abandoned, 502",
        "Stranded, 502",
        "ConnectionCut, 502",
        "TooLarge, 502",
        "KeyLost, 410",
        "NoLongerAllowed, 410",
        "KeyReused, 409",
        "BadName, 422"
    })
    void aKeyedRequestIsCalledNotRunOnlyIfEveryAttemptIsRefused(String type, int status) {
        Failure failure = new Failure(Certainty.THREW, type, "", "kernel");

        assertThat(((HttpReply.Content) CallAnswer.showKeyFailure(failure)).status())
                .isEqualTo(status);
    }
}
