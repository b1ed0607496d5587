# The entity verifier fails the startup

**Found** by a model, testing the real system (fixes10/06). A service that injects its `HandlerInterceptor` by type, or has a broad aspect, did not start.

**Cause.** 9c0351f9 added `RequestEntityVerifier`, an interceptor bean of a final class.

**Fix.** The revert for fixes10/01 removes the bean.

**Test.** `InterceptorInjectionTest.interceptorOfApplicationIsResolvedByType`
