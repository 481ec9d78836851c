// Preloaded into a node, it asks for huge pages for the allocator, and touches the first 800 MiB.
// cc -O2 -shared -fPIC huge-pages.c -o huge-pages.so
#define _GNU_SOURCE
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <errno.h>
#include <string.h>
extern char *program_invocation_short_name;
void *mmap(void *a,size_t n,int p,int f,int fd,off_t o){
 void *r=(void*)syscall(SYS_mmap,a,n,p,f,fd,o);
 if(r!=MAP_FAILED&&(f&MAP_ANONYMOUS)&&n>=(256u<<20)&&!strcmp(program_invocation_short_name,"hearth")) {madvise(r,n,MADV_HUGEPAGE); static int once; if(!once++) madvise(r,800u<<20,23);}
 return r;}
