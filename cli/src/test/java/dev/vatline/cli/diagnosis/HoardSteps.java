package dev.vatline.cli.diagnosis;

import dev.vatline.api.Promise;

interface HoardSteps {
    Promise<Long> answer(Promise<Long> result);
}
