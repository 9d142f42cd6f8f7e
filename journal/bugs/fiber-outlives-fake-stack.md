# AddressSanitizer crashed in a fiber whose thread had ended

Found by CI, once, after the same test had passed locally.

## Symptom

`ReplicasAgreeAfterFollowersHaveAppliedOnThreads` ended with a segmentation fault, where the apply thread read its closure.

## Cause

AddressSanitizer keeps local variables on a fake stack of the current thread. `Fiber` told only ThreadSanitizer of its switches.
A fiber that blocked on one of the loop's added threads kept its variables on that thread's fake stack, and `EventLoop::run` ends those threads before it returns.
Builds without the sanitizer have no fake stack, and were not affected.

## Fix

`Fiber` announces each switch, so each fiber has a fake stack of its own.

A wrong guess: Boost's entry frame, which starts before any announcement, would need `-fsanitize-address-use-after-return=never`.
The object code has no fake frame there, and the test passes without the flag. Turning the check off everywhere would have hidden real errors.

## Tests

`LocalVariablesOutliveTheThreadsThatRanTheFiber` gives the same fault on every run without the fix.

## Cost

None outside builds with AddressSanitizer.
